// An agent's demand thread that is paused after it has taken the lock, while requests arrive.
#include "attached_agent.h"
#include "base/checksum.h"

namespace ff {
namespace {

class PausedAgent : public AttachedAgent {
 protected:
  void request(RequestKind kind, BlockKey key, std::uint32_t ticket) {
    channel_.tickets[ticket] = FF_PENDING;
    RequestRecord& record = channel_.requests[0];
    record.ticket = ticket;
    record.key = key.bits();
    record.kind = kind;
    record.crc = checksum(key, channel_.blocks[ticket]);
    channel_.write_ends[ticket] = kNever;
    record.position = 1;
    ASSERT_TRUE(demand_.poll(locked_at_));
  }
};

TEST_F(PausedAgent, GivesARequestItsWholeTimeout) {
  request(RequestKind::kWrite, kKey, 0);
  agent_.advance(Lane::kDemand, locked_at_ + kPauseNs + kPauseNs / 4);
  EXPECT_EQ(channel_.tickets[0], FF_PENDING);
}

}  // namespace
}  // namespace ff
