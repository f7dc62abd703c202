// What someone without the secret can do to an admin port, or to those who call one.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <future>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/admin_client.h"
#include "admin/admin_server.h"
#include "admin/http_server.h"
#include "admin/wait_until.h"
#include "cluster/ports.h"
#include "fails.h"
#include "net/socket.h"
#include "timed.h"

namespace ff {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr Nanos kTimeout = 60 * kSecond;

bool becomes(const FileDescriptor& socket, short event) {
  pollfd wanted{socket.get(), event, 0};
  return poll(&wanted, 1, kTimeout / kMillisecond) > 0;
}

// False once the peer has hung up.
bool send_all(const FileDescriptor& socket, std::string_view bytes) {
  while (!bytes.empty() && becomes(socket, POLLOUT)) {
    const ssize_t sent = send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (sent < 0) return false;
    bytes.remove_prefix(sent);
  }
  return bytes.empty();
}

std::string receive_all(const FileDescriptor& socket) {
  std::string all;
  std::array<char, 4096> part{};
  while (becomes(socket, POLLIN)) {
    const ssize_t count = recv(socket.get(), part.data(), part.size(), 0);
    if (count <= 0) break;
    all.append(part.data(), count);
  }
  return all;
}

// Whether the peer hangs up before it has taken 64 MiB of headers, in lines that are each short.
bool is_flood_cut(const FileDescriptor& socket, std::string_view first_line) {
  const std::string line = "A: " + std::string(4091, 'a') + "\r\n";
  bool is_open = send_all(socket, first_line);
  for (int count = 0; is_open && count < 16384; ++count) is_open = send_all(socket, line);
  return !is_open;
}

class AdminLimitsTest : public testing::Test {
 protected:
  void start(const std::function<Json()>& stats = [] { return Json{{"reads_total", 3}}; }) {
    server.handle("/echo", [](const Json& request) { return request; });
    server.start([] { return true; }, stats);
  }
  FileDescriptor ask(std::string_view request) {
    FileDescriptor socket = net::dial(address);
    send_all(socket, request);
    return socket;
  }
  std::string get(const std::string& path, const std::string& headers = "") {
    return receive_all(
        ask("GET " + path + " HTTP/1.1\r\nConnection: close\r\n" + headers + "\r\n"));
  }
  bool echoes(const std::string& text = "hello") {
    return admin_call(address, "secret", "/echo", text, kTimeout) == text;
  }

  PortReservations ports;
  const std::string address = ports.reserve();
  AdminServer server{{address, "secret", "test"}};
};

TIMED_SUITE(AdminLimitsTest);

TEST_F(AdminLimitsTest, EndlessHeadersAreCutOff) {
  start();
  EXPECT_TRUE(is_flood_cut(net::dial(address), "GET /ready HTTP/1.1\r\n"));
  EXPECT_THAT(get("/ready", "A: " + std::string(kMaxHeadBytes, 'a') + "\r\n"),
              StartsWith("HTTP/1.1 431"));
  EXPECT_THAT(get("/ready?from=monitor"), StartsWith("HTTP/1.1 200"));
}

TEST_F(AdminLimitsTest, RangesAreIgnored) {
  start();
  EXPECT_THAT(get("/metrics"), HasSubstr("reads_total 3"));
  EXPECT_EQ(get("/metrics", "Range: bytes=0-,0-,0-\r\n"), get("/metrics"));
}

TEST_F(AdminLimitsTest, OnlyACallerWithAChallengeMaySendMuch) {
  start();
  const std::string post = "POST /echo HTTP/1.1\r\n";
  EXPECT_THAT(receive_all(ask(post + "Content-Length: 500000\r\n\r\n")),
              StartsWith("HTTP/1.1 413"));
  EXPECT_THAT(receive_all(ask(post + "Transfer-Encoding: chunked\r\n\r\n")),
              StartsWith("HTTP/1.1 411"));
  EXPECT_THAT(receive_all(ask(post + "Content-Length: -1\r\n\r\n")), StartsWith("HTTP/1.1 400"));
  EXPECT_TRUE(echoes(std::string(500'000, 'x')));
}

TEST_F(AdminLimitsTest, IdleConnectionsHoldUpNoCall) {
  net::raise_descriptor_limit();
  start();
  std::vector<FileDescriptor> idle(HttpServer::kMaxStrangers + 50);
  for (std::size_t count = 0; count < idle.size(); ++count) {
    idle[count] = ask(count % 2 == 0 ? "" : "GET /rea");
  }
  EXPECT_TRUE(echoes());
  EXPECT_EQ(receive_all(idle.front()), "");
}

TEST_F(AdminLimitsTest, HundredsOfCallsKeepNoNewCallerFromItsChallenge) {
  constexpr int kCalls = 300;
  net::raise_descriptor_limit();
  const std::string busy_address = ports.reserve();
  AdminServer busy({busy_address, "secret", "test", kCalls});
  std::atomic<int> waiting = 0;
  std::promise<void> release;
  busy.handle("/wait", [&, released = release.get_future().share()](const Json& request) {
    ++waiting;
    released.wait();
    return request;
  });
  busy.start([] { return true; }, [] { return Json::object(); });
  std::vector<std::future<Json>> calls(kCalls);
  for (auto& call : calls)
    call = std::async([&] { return admin_call(busy_address, "secret", "/wait", 1, kTimeout); });
  EXPECT_TRUE(wait_until(kTimeout, [&] { return waiting == kCalls; }));
  EXPECT_TRUE(running_version(busy_address, "secret", kTimeout));
  release.set_value();
  for (auto& call : calls) EXPECT_EQ(call.get(), 1);
}

TEST_F(AdminLimitsTest, SlowPagesHoldUpNoCall) {
  std::promise<void> release;
  start([released = release.get_future().share()] {
    released.wait();
    return Json::object();
  });
  std::vector<FileDescriptor> readers;
  std::vector<pollfd> replies;
  for (std::size_t count = 0; count <= HttpServer::kMaxPages; ++count) {
    readers.push_back(ask("GET /metrics HTTP/1.0\r\n\r\n"));
    replies.push_back({readers.back().get(), POLLIN, 0});
  }
  EXPECT_EQ(poll(replies.data(), replies.size(), kTimeout / kMillisecond), 1);
  EXPECT_NO_THROW(echoes());
  EXPECT_THAT(get("/ready"), StartsWith("HTTP/1.1 200"));
  release.set_value();
  const auto is_served = [](const FileDescriptor& reader) {
    return receive_all(reader).starts_with("HTTP/1.1 200");
  };
  EXPECT_EQ(std::ranges::count_if(readers, is_served), HttpServer::kMaxPages);
}

// For this thread and those that it starts.
void make_accept_fail() {
  std::array<sock_filter, 5> steps{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_accept, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_accept4, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOBUFS),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{steps.size(), steps.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST_F(AdminLimitsTest, AFailedAcceptLeavesThePortOpen) {
  std::thread([this] {
    make_accept_fail();
    start();
  }).join();
  const FileDescriptor caller = net::dial(address);
  pollfd reset{caller.get(), POLLIN, 0};
  EXPECT_EQ(poll(&reset, 1, 300), 0);
}

class StrangerTest : public testing::Test {
 protected:
  // Runs `answer` on the connection of a call, which must fail with these words.
  void expect_refusal(const std::function<void(const FileDescriptor&)>& answer,
                      const char* words) const {
    const FileDescriptor listener = net::listen_on("127.0.0.1:0");
    const std::jthread stranger([&] {
      ASSERT_TRUE(becomes(listener, POLLIN));
      answer(net::accept_from(listener.get()));
    });
    EXPECT_THAT(
        [&] { admin_call(net::local_address(listener.get()), "secret", "/echo", {}, timeout_ns); },
        Fails(FF_UNAVAILABLE, words));
  }

  Nanos timeout_ns = kTimeout;
};

TIMED_SUITE(StrangerTest);

TEST_F(StrangerTest, AReplysEndlessHeadersAreCutOff) {
  expect_refusal(
      [](const FileDescriptor& socket) {
        EXPECT_TRUE(is_flood_cut(socket, "HTTP/1.1 200 OK\r\n"));
      },
      "bytes of headers");
}

TEST_F(StrangerTest, AHugeReplyIsNotRead) {
  expect_refusal(
      [](const FileDescriptor& socket) {
        send_all(socket, "HTTP/1.1 200 OK\r\nContent-Length: 1000000000\r\n\r\n");
        receive_all(socket);
      },
      "over 4096 bytes");
}

TEST_F(StrangerTest, AReplyThatTricklesEndsWithTheCallsTime) {
  timeout_ns = kSecond;
  expect_refusal(
      [](const FileDescriptor& socket) {
        send_all(socket, "HTTP/1.1 200 OK\r\nA: ");
        while (send_all(socket, "a")) std::this_thread::sleep_for(std::chrono::milliseconds(50));
      },
      "does not answer");
}

}  // namespace
}  // namespace ff
