#include "client/read_site.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include "client/request_waits.h"

namespace ff {

void ReadSite::Pause::take(Urgency urgency, Nanos patience_ns) const {
  await_ending(*agent, *request_buffer, seen, urgency, std::min(most_ns, patience_ns));
}

ReadSite::ReadSite(AgentLink& link, std::shared_ptr<Attachment> agent)
    : link_(link), agent_(std::move(agent)), clock_(*agent_) {
  look_at_agent();
}

void ReadSite::look_at_agent() {
  request_buffers = &agent_->request_buffers();
  leases = &agent_->leases();
  rows = &agent_->rows();
  blocks = &agent_->cache();
  member = agent_->member();
}

// Not by madvise, which `fairfetch run` replaces.
void ReadSite::discard(std::span<std::byte> room) const {
  syscall(SYS_madvise, room.data(), room.size(), MADV_REMOVE);
}

// An agent that has gone has no time, and pauses are added to this one.
Nanos ReadSite::now() { return std::min(clock_.lease_time(clock_now()), kNever / 2); }

void ReadSite::move_to(std::shared_ptr<Attachment> next) {
  request_buffer_.release();
  agent_ = std::move(next);
  clock_ = AgentClock(*agent_);
  look_at_agent();
}

bool ReadSite::follow(Nanos until) {
  auto next = link_.replace(agent_.get(), until);
  if (!next) return false;
  move_to(std::move(next));
  return true;
}

std::optional<std::uint32_t> ReadSite::endings() {
  return request_buffer_.is_held() ? std::optional(endings_of(request_buffer_.request_buffer()))
                                   : std::nullopt;
}

std::optional<ReadSite::Pause> ReadSite::pause_until(Nanos due, std::optional<std::uint32_t> seen) {
  if (due == 0) return std::nullopt;
  RequestBuffer& request_buffer = request_buffer_.request_buffer();
  if (!seen) return std::nullopt;
  return Pause{agent_.get(), &request_buffer, *seen, due == kNever ? kNever : due - now()};
}

}  // namespace ff
