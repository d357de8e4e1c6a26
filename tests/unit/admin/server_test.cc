#include "admin/server.h"

#include <fcntl.h>
#include <gmock/gmock.h>

#include <thread>

#include "admin/client.h"
#include "os/unix_socket.h"
#include "unit/config/temporary_folder.h"

namespace pagelend {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class AdminTest : public testing::Test {
 public:
  AdminTest() {
    server.on("repeat", [](const Json& request, const Caller& caller) {
      return Json{{"text", std::string(request.at("times").get<size_t>(), 'x')},
                  {"pid", caller.pid}};
    });
    server.on("refuse", [](const Json&, const Caller&) -> Json { throw std::runtime_error("no"); });
    server.on_slow("later", [this](const Json&, const Caller&, const AdminServer::Reply& reply) {
      held.push_back(reply);
    });
    server.on("release", [this](const Json&, const Caller&) {
      for (const auto& reply : held) reply.ok(7);
      return held.size();
    });
    thread = std::jthread([this] { loop.run(); });
  }
  ~AdminTest() override {
    loop.post([this] { loop.stop(); });
  }

  std::string answer_to(const std::string& bytes) const {
    const Fd socket = connect_unix(folder.path() / kAdminSocket);
    fcntl(socket.get(), F_SETFL, 0);
    send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    std::string answer(1000, '\0');
    answer.resize(must(read(socket.get(), answer.data(), answer.size()), "read"));
    return answer;
  }

  TemporaryFolder folder;
  EventLoop loop;
  AdminServer server{loop, folder.path()};
  std::vector<AdminServer::Reply> held;
  std::jthread thread;
};

TEST_F(AdminTest, CarriesALargeAnswerAndKnowsItsCaller) {
  const Json result = admin_call(folder.path(), "repeat", {{"times", 3'000'000}});
  EXPECT_EQ(result["text"].get<std::string>().size(), 3'000'000);
  EXPECT_EQ(result["pid"], getpid());
}

TEST_F(AdminTest, AHandlersExceptionIsTheClientsError) {
  EXPECT_THAT([&] { admin_call(folder.path(), "refuse"); }, ThrowsMessage<std::exception>("no"));
}

TEST_F(AdminTest, ALateAnswerToAClientThatLeftIsDropped) {
  EXPECT_THAT([&] { admin_call(folder.path(), "later", Json::object(), 300ms); },
              ThrowsMessage<std::exception>(HasSubstr("does not answer")));
  admin_call(folder.path(), "release");
  const auto answers = admin_call_all(
      {{folder.path(), "later"}, {folder.path(), "release"}, {"/nowhere", "later"}}, 10s);
  EXPECT_EQ(answers[0].result, 7);
  EXPECT_EQ(answers[2].error, "no node is running at /nowhere");
}

TEST_F(AdminTest, BadRequestsGetAnError) {
  EXPECT_THAT(answer_to("\xff{\n"), HasSubstr("malformed request"));
  EXPECT_THAT(answer_to("[1]\n"), HasSubstr("malformed request"));
  EXPECT_THAT(answer_to("{\"verb\":\"repeat\"}\n"), HasSubstr("malformed request"));
  EXPECT_THAT(answer_to("{\"verb\":\"other\"}\n"), HasSubstr("does not know"));
  EXPECT_THAT(answer_to("{\"verb\":\"repeat\",\"n\":[1e281]}\n"), HasSubstr("must be whole"));
  EXPECT_THAT(answer_to(std::string(100'000, '[') + "\n"), HasSubstr("nested too deeply"));
  EXPECT_THAT(answer_to(std::string(AdminServer::kMaxRequestBytes + 1, ' ')),
              HasSubstr("too long"));
}

}  // namespace
}  // namespace pagelend
