#include <fcntl.h>
#include <unistd.h>

/* With an argument, it spends its first millisecond in write. */
int main(int count, char** arguments) {
  const int nowhere = count > 1 ? open("/dev/null", O_WRONLY) : -1;
  for (int left = 5000; nowhere >= 0 && left > 0; --left) {
    if (write(nowhere, arguments[1], 1) != 1) return 1;
  }
  return 0;
}
