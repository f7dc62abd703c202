// Where a read meets its agent: one start of that, its clock, and a request buffer.
#pragma once

#include "client/agent_clock.h"
#include "client/agent_link.h"
#include "reading/held_request_buffer.h"

namespace ff {

// For one thread at a time.
class ReadSite final : private AgentView {
 public:
  // A wait for any of a request buffer's requests. It stays valid for as long as the attachment
  // lives.
  struct Pause {
    const Attachment* agent;
    RequestBuffer* request_buffer;
    std::uint32_t seen;
    Nanos most_ns;

    void take(Urgency urgency, Nanos patience_ns) const;
  };

  ReadSite(AgentLink& link, std::shared_ptr<Attachment> agent);
  ReadSite(const ReadSite&) = delete;
  ReadSite& operator=(const ReadSite&) = delete;
  ~ReadSite() { request_buffer_.release(); }

  [[nodiscard]] AgentLink& link() const { return link_; }
  [[nodiscard]] const std::shared_ptr<Attachment>& agent() const { return agent_; }
  [[nodiscard]] HeldRequestBuffer& request_buffer() { return request_buffer_; }
  // As a LeaseClock.
  Nanos now();

  // Calls `advance`, which returns when it is next due. Empty if it should be called again at once.
  std::optional<Pause> step(const auto& advance) {
    const std::optional<std::uint32_t> seen = endings();
    return pause_until(advance(), seen);
  }

  // It releases the request buffer, so whatever used that must start again.
  void move_to(std::shared_ptr<Attachment> next);
  // The same, from an agent that has gone. False if no other is ready by then.
  bool follow(Nanos until);

 private:
  std::uint32_t take_request_buffer(std::uint32_t usual) const override {
    return agent_->take_request_buffer(usual);
  }
  void discard(std::span<std::byte> room) const override;
  void write_cache(absl::FunctionRef<void()> write) const override { agent_->write_cache(write); }
  bool has_hung_up() const override { return agent_->is_lost(); }
  void ask_for_pages() const override { agent_->wake_planner(); }

  void look_at_agent();
  std::optional<std::uint32_t> endings();
  std::optional<Pause> pause_until(Nanos due, std::optional<std::uint32_t> seen);

  AgentLink& link_;
  std::shared_ptr<Attachment> agent_;
  AgentClock clock_;
  HeldRequestBuffer request_buffer_{*this};
};

}  // namespace ff
