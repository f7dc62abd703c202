#include "daemon/daemon_log.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/file_descriptor.h"

namespace ff {
namespace {

using testing::HasSubstr;

TEST(DaemonLog, DropsAndCountsLinesWhileItsReaderStalls) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const FileDescriptor reader(ends[0]);
  const FileDescriptor writer(ends[1]);
  const DaemonLog log(writer.get());
  const std::string line(1000, 'x');
  // The log's thread takes this, and is then stuck in it.
  spdlog::info(std::string(fcntl(writer.get(), F_GETPIPE_SZ) + line.size(), 'x'));
  std::string text(100, ' ');
  ASSERT_GT(::read(reader.get(), text.data(), text.size()), 0);
  EXPECT_THAT(text, HasSubstr("[info] xxx"));
  for (std::size_t bytes = 0; bytes < 8 * DaemonLog::kMaxWaitingBytes; bytes += line.size()) {
    spdlog::info(line);
  }

  const auto read_until = [&](std::string_view end) {
    std::array<char, 65536> part{};
    while (!text.ends_with(end)) {
      const ssize_t count = ::read(reader.get(), part.data(), part.size());
      ASSERT_GT(count, 0);
      text.append(part.data(), count);
    }
  };
  read_until("lines were dropped: the log stalled\n");
  EXPECT_LT(text.size(), 3 * DaemonLog::kMaxWaitingBytes);
  spdlog::info("the last");
  read_until("the last\n");
}

}  // namespace
}  // namespace ff
