// One attempt to attach to a job, and to open again all that the process has open. It never waits
// past the time that it is given, and goes on from there when called again.
#pragma once

#include <deque>

#include "client/attachment.h"
#include "client/region_handle.h"

namespace ff {

class Reattachment {
 public:
  using Handles = std::vector<std::shared_ptr<RegionHandle>>;

  // `earlier` is the attachment that this one is to replace, if there is one.
  Reattachment(std::unique_ptr<AgentSocket> socket, const AttachCall& call, const Handles& handles,
               const std::vector<JobCall>& declarations, Attachment* earlier = nullptr);

  // Null until it is done. Throws if the agent turns the job away, or can't reach a controller.
  std::shared_ptr<Attachment> advance(Nanos until);
  // Its agent has gone too, so it will never be done.
  [[nodiscard]] bool is_lost() const { return socket().is_lost(); }

 private:
  struct Step {
    JobCall call;
    Handles handles;  // Those that it restores.
  };

  [[nodiscard]] AgentSocket& socket() const { return socket_ ? *socket_ : attachment_->socket(); }
  bool take_greeting(Nanos until);
  bool take(const Step& step, Nanos until);

  AttachCall call_;
  Attachment* earlier_;
  std::unique_ptr<AgentSocket> socket_;  // Until the attachment has it.
  std::shared_ptr<Attachment> attachment_;
  std::deque<Step> steps_;
};

}  // namespace ff
