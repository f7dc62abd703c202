// The rows that a process has hinted, until they have been fetched. Each hinted range has a
// *position*, which counts all ranges that were hinted before it.
//
// The program's threads add hints and ask whether a read has overtaken some. Neither takes a lock
// that the thread which fetches them ever holds.
#pragma once

#include <memory>
#include <mutex>

#include "reading/held_request_buffer.h"
#include "reading/row_parts.h"

namespace ff {

inline constexpr std::size_t kMostWaitingHints = std::size_t{1} << 18;

struct Hint {
  OwnedPart rows;
  std::uint64_t position = 0;
  Hint* next = nullptr;  // In one of the inbox's two lists.

  [[nodiscard]] std::uint64_t end() const { return position + rows.part().ids.size(); }
};

// The positions of a read that has come to hints that are still on their way.
struct Overtaking {
  std::uint64_t first = 0;
  std::uint64_t end = 0;
};

// Thread-safe.
class HintInbox {
 public:
  HintInbox() = default;
  HintInbox(const HintInbox&) = delete;
  HintInbox& operator=(const HintInbox&) = delete;
  ~HintInbox();

  // `owner` keeps the part's region alive. Returns the bytes of the ranges that found no room.
  std::uint64_t add(const RowPart& part, std::shared_ptr<const void> owner);
  [[nodiscard]] bool has_unfinished() const { return finished_ != added_; }
  [[nodiscard]] std::size_t waiting() const {
    return added_ - std::min(begun_.load(), added_.load());
  }
  // It finds only reads that keep the order of their hints. Others may fetch a row a second time.
  [[nodiscard]] std::optional<Overtaking> compare(std::span<const RowPart> read,
                                                  const AgentView& agent) const;

  // ---- For the one thread at a time that fetches them. ----

  [[nodiscard]] bool has_new() const { return newest_ != nullptr; }
  // Lets `oldest` see the new ones.
  void take_new();
  // Null if there is none.
  [[nodiscard]] const Hint* oldest() const { return oldest_; }
  void remove_oldest();
  // Those before the first position need nothing more, and those before the second wait no longer.
  void note_progress(std::uint64_t finished, std::uint64_t begun);

 private:
  static constexpr std::size_t kMarks = std::size_t{1} << 15;

  [[nodiscard]] std::optional<std::uint64_t> position_of(const RowPart& part,
                                                         std::size_t index) const;
  // The position after the last of its ranges, as these of them show.
  [[nodiscard]] std::optional<std::uint64_t> end_of(const RowPart& part, std::size_t first,
                                                    std::size_t count) const;

  std::mutex adding_;
  std::atomic<Hint*> newest_ = nullptr;  // Each is followed by the one before it.
  Hint* oldest_ = nullptr;
  Hint* last_taken_ = nullptr;
  std::atomic<std::uint64_t> added_ = 0;
  std::atomic<std::uint64_t> begun_ = 0;
  std::atomic<std::uint64_t> finished_ = 0;
  // For a sample of the ranges, a part of a hash above a position. They may displace each other.
  std::array<std::atomic<std::uint64_t>, kMarks> marks_{};
};

}  // namespace ff
