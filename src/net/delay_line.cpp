#include "net/delay_line.h"

namespace ff::net {

bool DelayLine::hold(Connection& connection, const FrameHeader& header, Nanos now) {
  const Nanos set_out = set_out_at(connection, header, now);
  const Nanos due = set_out + header.wait_ns + delay_ns_;
  const Nanos arrival =
      std::max(connection.last_arrival, due + wire_.jitter_ns(connection.link, due));
  connection.last_arrival = arrival;
  Frame frame{arrival, next_order_++, &connection, header.frame_bytes,
              lateness(connection, header, set_out + arrival - due)};
  if (arrival > now || connection.held_frames > 0) {
    travelling_.push(frame);
  } else if (frame.due = cross_own_wire(frame); frame.due > now) {
    arrived_.push_back(frame);
  } else {
    return false;
  }
  ++connection.held_frames;
  return true;
}

Nanos DelayLine::set_out_at(const Connection& connection, const FrameHeader& header,
                            Nanos now) const {
  if (!is_dated_ || connection.is_remote || header.sent_us == 0) return now;
  const std::uint32_t age_us = static_cast<std::uint32_t>(now / kMicrosecond) - header.sent_us;
  return now - std::min(age_us * kMicrosecond, delay_ns_);
}

// Two clocks differ by an unknown amount, so only a transit's excess over the least one counts.
Nanos DelayLine::lateness(Connection& connection, const FrameHeader& header, Nanos now) const {
  if (!wire_.is_emulated() || !wire_.counts_receiving() || connection.lane != Lane::kBulk) return 0;
  return connection.idle_transit.lag_of(header.sent_us, now);
}

DelayLine::Release DelayLine::release(Nanos now) {
  for (; !travelling_.empty() && travelling_.top().due <= now; travelling_.pop()) {
    Frame& frame = arrived_.emplace_back(travelling_.top());
    frame.due = cross_own_wire(frame);
  }
  Release run;
  for (; !arrived_.empty() && arrived_.front().due <= now; arrived_.pop_front()) {
    if (run.frames > 0 && run.connection != arrived_.front().connection) break;
    run.connection = arrived_.front().connection;
    --run.connection->held_frames;
    ++run.frames;
  }
  return run;
}

Nanos DelayLine::next_due() const {
  return std::min(travelling_.empty() ? kNever : travelling_.top().due,
                  arrived_.empty() ? kNever : arrived_.front().due);
}

}  // namespace ff::net
