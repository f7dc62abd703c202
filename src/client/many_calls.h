// A public call on many regions. It goes to the agent in as few messages as they fit in, and each
// region has its own outcome.
#pragma once

#include "client/c_api.h"

namespace ff {

class ManyCalls {
 public:
  // Gives the call for the region in this place, or throws why it has none.
  using Make = std::function<JobCall(std::size_t place)>;
  // Has the agent answer the calls for the regions in these places.
  using Send = std::function<std::vector<JobReply>(std::span<const std::size_t> places,
                                                   std::vector<JobCall> calls)>;

  // `statuses` may be null.
  ManyCalls(std::size_t count, Status* statuses)
      : count_(count), statuses_(statuses, statuses != nullptr ? count : 0) {}

  // Runs a body that calls `send`, and returns the first failure. What the body throws is the
  // outcome of all regions that have none yet.
  template <typename Body>
  Status run(Body body) noexcept {
    std::ranges::fill(statuses_, FF_PENDING);
    const Status thrown = guarded([&] {
      if (count_ != 0) body(*this);
    });
    std::ranges::replace(statuses_, FF_PENDING, thrown);
    if (first_failed_ >= unanswered_) return thrown;
    return guarded([&] { fail_surely(failure_, [&] { return message_; }); });
  }
  void send(const Make& make, const Send& send);

 private:
  void note(std::size_t place, Status status, std::string message);

  const std::size_t count_;
  const std::span<Status> statuses_;
  std::size_t unanswered_ = 0;  // All before this place have their outcome.
  std::size_t first_failed_ = SIZE_MAX;
  Status failure_ = FF_OK;
  std::string message_;
};

}  // namespace ff
