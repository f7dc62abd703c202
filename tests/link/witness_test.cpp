// Which queues make a server believe in a slow path, in virtual time.
#include <gtest/gtest.h>

#include <map>

#include "link/echo.h"
#include "link/hidden_hop.h"
#include "link/scheduler/link_scheduler.h"

namespace ff {
namespace {

// A server of 4 Gb/s sends one node endless batches. Either end of that path may be slower.
class Witness : public testing::Test {
 protected:
  static constexpr double kGbps = 4;
  static constexpr LinkId kBatches = 1;
  static constexpr LinkId kOwnSingles = 2;
  static constexpr LinkId kOthersSingles = 3;

  Witness() {
    for (int count = 0; count < 256; ++count)
      scheduler_->push(TrafficClass::kBatch, {.link = kBatches}, now_);
    run_for(10 * kMillisecond);
  }

  // Returns the part of the time for which there was a limit.
  double run_for(Nanos period) {
    constexpr Nanos kStepNs = 10 * kMicrosecond;
    Nanos limited_ns = 0;
    for (const Nanos end = now_ + period; now_ < end; now_ += kStepNs) {
      while (!answers_.empty() && answers_.begin()->first <= now_) {
        const Question answer = answers_.extract(answers_.begin()).mapped();
        scheduler_->answered(answer.link, answer.echo, now_);
      }
      if (scheduler_->next_due(Lane::kBulk) <= now_) send();
      if (scheduler_->limit_bytes_per_ns() > 0) limited_ns += kStepNs;
    }
    return static_cast<double>(limited_ns) / static_cast<double>(period);
  }

  HiddenHop server_hop_;
  HiddenHop node_hop_;
  LinkId witness_ = kOthersSingles;

 private:
  static constexpr Nanos kDelayNs = 20 * kMicrosecond;

  Nanos carry(LinkId link, std::uint32_t bytes) {
    const Nanos left = server_hop_.carry(bytes, now_);
    return kDelayNs + (link == kOthersSingles ? left : node_hop_.carry(bytes, left));
  }
  void send() {
    std::vector<Transfer> picked;
    if (auto question = scheduler_->pick(Lane::kBulk, now_, {}, picked, picked)) {
      const Nanos arrival = carry(question->link, 0);
      question->echo = *answer_to_echo(question->echo, arrival);
      answers_.emplace(arrival + kDelayNs, *question);
    }
    for (const Transfer& transfer : picked) {
      carry(transfer.link, transfer.bytes);
      scheduler_->push(TrafficClass::kBatch, transfer, now_);
    }
  }

  const std::unique_ptr<LinkScheduler> scheduler_ =
      make_link_scheduler({kGbps}, {.witness_for = [this](LinkId /*link*/) { return witness_; }});
  std::multimap<Nanos, Question> answers_;
  Nanos now_ = kSecond;
};

TEST_F(Witness, AQueueThatDelaysABystanderSetsALimit) {
  server_hop_.limit(kGbps / 3, kWireBurstBytes);
  EXPECT_GT(run_for(kSecond), 0.95);
}

TEST_F(Witness, AQueueAtOneNodesLinkSetsNone) {
  node_hop_.limit(kGbps / 4, kWireBurstBytes);
  EXPECT_EQ(run_for(kSecond), 0);
}

TEST_F(Witness, ALimitThatOneNodeCausedEndsOnceABystanderIsPrompt) {
  node_hop_.limit(kGbps / 4, kWireBurstBytes);
  witness_ = kOwnSingles;
  ASSERT_GT(run_for(kSecond), 0.8);
  witness_ = kOthersSingles;
  run_for(2 * kSecond);
  EXPECT_EQ(run_for(kSecond), 0);
}

TEST_F(Witness, ALimitEndsOnceThereIsNoReadToProtect) {
  server_hop_.limit(kGbps / 3, kWireBurstBytes);
  ASSERT_GT(run_for(kSecond), 0.95);
  witness_ = kNoLink;
  run_for(2 * kSecond);
  EXPECT_EQ(run_for(kSecond), 0);
}

TEST_F(Witness, ASlowHopIsFoundBehindANodeThatHadAQueueOfItsOwn) {
  node_hop_.limit(kGbps / 2, kWireBurstBytes);
  ASSERT_EQ(run_for(kSecond), 0);
  server_hop_.limit(kGbps / 3, kWireBurstBytes);
  EXPECT_GT(run_for(kSecond), 0.9);
}

TEST(Bystander, IsANodeThatMakesSingleReadsAndHasLatelyAskedForNoBatch) {
  Bystander bystander;
  bystander.note_single(7, 1, kSecond);
  EXPECT_EQ(bystander.node(), 7);
  bystander.note_batch(7, kSecond);
  bystander.note_single(7, 1, kSecond + 100 * kMillisecond);
  EXPECT_EQ(bystander.read_link(), kNoLink);
  bystander.note_single(8, 2, kSecond + 100 * kMillisecond);
  EXPECT_EQ(bystander.read_link(), 2);
  bystander.note_single(7, 1, 2 * kSecond);
  EXPECT_EQ(bystander.read_link(), 1);
  bystander.closed(1);
  EXPECT_EQ(bystander.node(), 0);
}

}  // namespace
}  // namespace ff
