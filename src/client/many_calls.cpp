#include "client/many_calls.h"

namespace ff {

void ManyCalls::send(const Make& make, const Send& send) {
  constexpr std::size_t kMostNameBytes = LocalSocket::kMaxMessageBytes / 2;
  while (unanswered_ < count_) {
    std::vector<std::size_t> places;
    std::vector<JobCall> calls;
    std::size_t next = unanswered_;
    for (std::size_t bytes = 0; next < count_ && calls.size() < kMaxParts && bytes < kMostNameBytes;
         ++next) {
      try {
        JobCall call = make(next);
        check_length(call.name, "region's name");
        bytes += call.name.size();
        calls.push_back(std::move(call));
        places.push_back(next);
      } catch (const Error& error) {
        note(next, error.status(), error.what());
      }
    }
    std::vector<JobReply> replies;
    if (!places.empty()) replies = send(places, std::move(calls));
    for (std::size_t at = 0; at < places.size(); ++at) {
      note(places[at], static_cast<Status>(replies.at(at).status), std::move(replies[at].message));
    }
    unanswered_ = next;
  }
}

void ManyCalls::note(std::size_t place, Status status, std::string message) {
  if (!statuses_.empty()) statuses_[place] = status;
  if (status == FF_OK || place > first_failed_) return;
  first_failed_ = place;
  failure_ = status;
  message_ = std::move(message);
}

}  // namespace ff
