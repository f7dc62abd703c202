// All that a process needs in order to attach to one job, again and again.
#pragma once

#include "protocol/job_control.h"

namespace ff {

struct JobIdentity {
  // Of a job that has yet to attach. Both throw if the input is bad, or there is no credential.
  static JobIdentity from_options(const ff_job_options& options);
  static JobIdentity from_token(const std::string& token, const char* credential);
  // It holds no secret.
  [[nodiscard]] std::string token() const;

  [[nodiscard]] std::filesystem::path socket() const { return agent_socket(directory, node); }
  [[nodiscard]] Nanos timeout_ns() const { return attach.timeout_ms * kMillisecond; }
  // For calls that need a controller.
  [[nodiscard]] Nanos call_timeout_ns() const;
  // With errno as the cause.
  [[noreturn]] void fail_no_agent() const;

  std::filesystem::path directory;
  std::uint32_t node = 0;
  bool has_own_timeout = false;
  AttachCall attach;
};

void check_length(const std::string& text, std::string_view what);

}  // namespace ff
