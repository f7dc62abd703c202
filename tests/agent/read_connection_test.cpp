#include "agent_daemon/read_connection.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "agent/io_worker_rig.h"
#include "base/clock.h"
#include "timed.h"

namespace ff {
namespace {

class ReadConnectionTest : public testing::Test, public IoWorkerRig {
 protected:
  static constexpr std::uint32_t kPieces = 400;

  ReadConnectionTest() {
    std::array<int, 2> ends{};
    check_system(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "socketpair");
    read_link_.socket = FileDescriptor(ends[0]);
    server_ = FileDescriptor(ends[1]);
  }

  // Each piece is filled with its number.
  [[nodiscard]] std::string fragment(std::uint32_t first, std::uint32_t count) const {
    std::string data;
    for (std::uint32_t at = first; at < first + count; ++at)
      data.append(128, static_cast<char>(at));
    const AnswerRange range{first, count, first * 128, count * 128};
    return frame(Fragment{asked_.gather.id, range, 0, 0, {std::as_bytes(std::span(data))}}) + data;
  }
  static std::string frame(const Message& message) {
    std::string head;
    encode(message, head);
    return head;
  }
  void arrive(std::string_view bytes) {
    ASSERT_EQ(send(server_.get(), bytes.data(), bytes.size(), 0), bytes.size());
    while (read_link_.receive(scratch_, clock_now()) != ReadConnection::Received::kNothing)
      continue;
    while (const auto arrival = read_link_.take(now)) {
      const auto* landed = std::get_if<Fragment>(&arrival->message);
      landed != nullptr ? asked_.io_worker->on_landed(asked_.read_link, *landed, now)
                        : asked_.io_worker->on_message(asked_.read_link, arrival->message, now);
    }
    deliver(asked_, Echo{});  // Gives the I/O worker its turn.
  }
  [[nodiscard]] std::span<std::byte> room() const {
    return std::span(job_.request_buffers[0].room)
        .subspan(request_.head.answer_at, request_.head.answer_bytes);
  }

  JobRequestBuffers& job_ = attach(1);
  Request& request_ = post(job_, 0, kSealed, Urgency::kBatch, kPieces);
  Sent asked_ = take_sent();
  net::Wire wire_{HostOptions{}};
  net::DelayLine delay_line_{wire_, 0};
  ReadConnection read_link_{asked_.read_link, *asked_.io_worker, delay_line_};
  FileDescriptor server_;
  std::vector<std::byte> scratch_ = std::vector<std::byte>(kMostFragmentBytes);
};

TIMED_SUITE(ReadConnectionTest);

TEST_F(ReadConnectionTest, PutsAnAnswerTogetherWhereverTheStreamIsCut) {
  for (const std::size_t step : {1, 11, 45, 129, 5000, 19244, 60000}) {
    const std::string stream = fragment(250, 150) + frame(Echo{}) + fragment(2, 248) +
                               fragment(1, 1) + frame(Gap{asked_.gather.id, {0, 1, 0, 128}});
    for (std::size_t at = 0; at < stream.size(); at += step) {
      ASSERT_FALSE(request_.has_ended());
      arrive(stream.substr(at, step));
    }
    ASSERT_TRUE(request_.has_ended());
    for (std::size_t at = 0; at < room().size(); ++at) {
      ASSERT_EQ(std::exchange(room()[at], {}), std::byte(at / 128)) << step;
    }
    post(job_, 0, kSealed, Urgency::kBatch, kPieces);
    asked_ = take_sent();
  }
}

TEST_F(ReadConnectionTest, StopsWritingInTheMiddleOfAFragmentWhoseRequestHasEnded) {
  const std::string first = fragment(1, 300);
  arrive(first.substr(0, 1000));
  io_workers.tell_all(notice::Entitled{1, kSealed, {FF_DENIED}});
  arrive(first.substr(1000));
  EXPECT_EQ(request_.end.status, FF_DENIED);
  EXPECT_EQ(room().size() - std::ranges::count(room(), std::byte{0}), 1000 - kFragmentHeadBytes);

  now = clock_now();  // By which the read link ended that request.
  post(job_, 0, kWritable, Urgency::kBatch, kPieces);
  asked_ = take_sent();
  arrive(fragment(0, kPieces));
  EXPECT_TRUE(request_.has_ended() && request_.end.status == FF_OK);
}

TEST_F(ReadConnectionTest, BlamesThePathForNoTimeInWhichItsThreadDidNotLook) {
  const auto path_lag_ns = [&](Nanos sent_at, Nanos looked_at) {
    std::string echo = frame(Echo{});
    stamp_times(echo, sent_at, 0);
    EXPECT_EQ(send(server_.get(), echo.data(), echo.size(), 0), echo.size());
    EXPECT_EQ(read_link_.receive(scratch_, looked_at), ReadConnection::Received::kAll);
    return read_link_.take(now).value_or(ReadConnection::Arrival{.lag = {-1, -1}}).lag.path_ns;
  };
  constexpr Nanos kLongNs = 1000 * kSecond;
  const Nanos start = clock_now();
  ASSERT_EQ(path_lag_ns(2 * kLongNs, start), 0);
  EXPECT_EQ(path_lag_ns(kLongNs, start - kLongNs), 0);
  const Nanos lag_ns = path_lag_ns(kLongNs, start);
  EXPECT_GE(lag_ns, kLongNs - (clock_now() - start));
}

TEST_F(ReadConnectionTest, FailsOnAFragmentThatIsLongerThanItsRange) {
  const std::array<std::byte, 200> data{};
  EXPECT_THROW(arrive(frame(Fragment{asked_.gather.id, {0, 1, 0, 128}, 0, 0, {data}})), Error);
}

}  // namespace
}  // namespace ff
