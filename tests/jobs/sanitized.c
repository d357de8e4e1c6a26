// Built with each sanitizer. Its threads use more memory than the node has, and it then starts a
// command, or reads past a block if there is none.

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kBytes = 12 << 20 };

static void* fill(void* byte) { return memset(malloc(kBytes), *(char*)byte, kBytes); }

int main(int count, char** arguments) {
  pthread_t threads[2];
  for (int i = 0; i < 2; ++i) pthread_create(&threads[i], NULL, fill, &"ab"[i]);
  for (int i = 0; i < 2; ++i) {
    char* block = NULL;
    pthread_join(threads[i], (void**)&block);
    printf("%c%c\n", block[0], block[kBytes - (count > 1)]);
    free(block);
  }
  (void)fflush(stdout);
  return count > 1 && system(arguments[1]) != 0;  // NOLINT(cert-env33-c)
}
