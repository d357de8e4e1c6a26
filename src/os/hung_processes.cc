#include "os/hung_processes.h"

#include <algorithm>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "core/base/types.h"

namespace pagelend {
namespace {

constexpr Duration kPatience = 5s;

using Answer = std::future<bool>;

std::mutex hung_mutex;
std::map<pid_t, Answer> hung;

bool is_ready(const Answer& answer, Duration wait = {}) {
  return answer.wait_for(wait) == std::future_status::ready;
}

void drop_hung(std::vector<pid_t>& pids) {
  const std::scoped_lock lock(hung_mutex);
  std::erase_if(hung, [](const auto& each) { return is_ready(each.second); });
  std::erase_if(pids, [](pid_t pid) { return hung.contains(pid); });
}

std::vector<Answer> ask(const std::vector<pid_t>& pids, const std::function<bool(pid_t)>& test) {
  const auto questions = std::make_shared<std::vector<std::promise<bool>>>(pids.size());
  std::vector<Answer> answers(pids.size());
  std::ranges::transform(*questions, answers.begin(), &std::promise<bool>::get_future);
  const auto answer_all = [=] {
    for (size_t i = 0; i < pids.size(); ++i) (*questions)[i].set_value(test(pids[i]));
  };
  try {
    std::thread(answer_all).detach();
  } catch (const std::system_error&) {
    answer_all();
  }
  return answers;
}

}  // namespace

std::vector<pid_t> select_unless_hung(std::vector<pid_t> pids,
                                      const std::function<bool(pid_t)>& test) {
  std::vector<pid_t> selected;
  for (drop_hung(pids); !pids.empty();) {
    auto next = pids.begin();
    for (Answer& answer : ask(pids, test)) {
      const pid_t pid = *next++;
      if (!is_ready(answer, kPatience)) {
        const std::scoped_lock lock(hung_mutex);
        hung.emplace(pid, std::move(answer));
        break;
      }
      if (answer.get()) selected.push_back(pid);
    }
    pids.erase(pids.begin(), next);
  }
  return selected;
}

}  // namespace pagelend
