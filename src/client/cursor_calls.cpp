// The part of Cursor that ends a call of several writes.
#include <absl/cleanup/cleanup.h>

#include "client/cursor.h"

namespace ff {

// It concerns no region, but a ticket that is held has one.
ff_ticket Cursor::start_end_of_call() {
  if (!no_region_) no_region_ = std::make_shared<RegionHandle>();
  const ff_ticket ticket = take_ticket({.region = no_region_, .kind = RequestKind::kEndCall});
  absl::Cleanup unsent = [&] { release(ticket); };
  const Nanos now = clock_now();
  set_deadlines(ticket, now);
  submit_write(ticket, now);
  std::move(unsent).Cancel();
  return ticket;
}

void Cursor::send_owed_end() try {
  owes_end_ = false;
  abandon(start_end_of_call());
} catch (const std::exception&) {
  owes_end_ = true;
}

void Cursor::end_call(CallEnd how) {
  if (!call_.end()) return;
  const absl::Cleanup forget = [&] { call_.forget(); };
  bool is_in_doubt = false;
  if (call_.owes_an_end(how == CallEnd::kFailed)) {
    try {
      if (how == CallEnd::kStep) wait(start_end_of_call());
    } catch (const std::exception&) {
      is_in_doubt = true;
    }
    owes_end_ = owes_end_ || how != CallEnd::kStep || is_in_doubt;
    std::ignore = has_free_ticket();
  }
  if (how != CallEnd::kFailed && call_.is_undone()) {
    fail(FF_WRITE_UNKNOWN, "the cluster was restored from a backup during the call");
  }
  if (how != CallEnd::kFailed && (is_in_doubt || call_.may_be_divided(clock_now()))) {
    fail(
        FF_WRITE_UNKNOWN,
        "all was written, but the servers had long heard nothing from this node, so a snapshot may "
        "have only a part of it");
  }
}

}  // namespace ff
