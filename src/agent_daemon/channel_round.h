// Goes round the channels that may have something in one of their rings, and skips the thousands
// that are quiet. See Announcements.
#pragma once

#include <algorithm>
#include <bit>
#include <optional>

#include "protocol/channel_table.h"

namespace ff {

// For one thread. `has_record(channel)` says whether the ring has something.
class ChannelRound {
 public:
  ChannelRound(ChannelTable& table, Announcements& announced)
      : table_(table), announced_(announced) {}

  template <typename HasRecord>
  [[nodiscard]] bool any(HasRecord has_record) const {
    return find(0, channels(), has_record).has_value();
  }

  // The next one in turn that has a record.
  template <typename HasRecord>
  std::optional<std::uint32_t> next(HasRecord has_record) {
    const auto is_taken = [&](std::uint32_t channel) {
      if (!has_record(channel) && !give_up_on(channel, has_record)) return false;
      empty_looks_[channel] = 0;
      turn_ = channel + 1;
      return true;
    };
    const std::uint32_t end = channels();
    const std::uint32_t middle = std::min(turn_, end);
    const auto found = find(middle, end, is_taken);
    return found ? found : find(0, middle, is_taken);
  }

 private:
  // Announcing costs a thread about as much as these cost the agent.
  static constexpr std::uint8_t kMostEmptyLooks = 64;

  [[nodiscard]] std::uint32_t channels() const {
    return table_.try_to_cover(table_.rings().channels_used.load(std::memory_order_acquire));
  }

  template <typename Test>
  [[nodiscard]] std::optional<std::uint32_t> find(std::uint32_t from, std::uint32_t end,
                                                  Test test) const {
    for (std::uint32_t channel = announced_.next(from, end); channel < end;
         channel = announced_.next(channel + 1, end)) {
      if (test(channel)) return channel;
    }
    return std::nullopt;
  }

  // Counts an empty look. True if a record has just come after all.
  template <typename HasRecord>
  bool give_up_on(std::uint32_t channel, HasRecord has_record) {
    if (channel < kWatchedChannels || ++empty_looks_[channel] < kMostEmptyLooks) return false;
    empty_looks_[channel] = 0;
    announced_.withdraw(channel);
    if (!has_record(channel)) return false;
    announced_.add(channel);
    return true;
  }

  ChannelTable& table_;
  Announcements& announced_;
  std::uint32_t turn_ = 0;
  std::array<std::uint8_t, kMaxChannels> empty_looks_{};
};

}  // namespace ff
