#include "client/job_identity.h"

#include <unistd.h>

#include <charconv>
#include <fstream>
#include <sstream>

#include "base/checksum.h"
#include "base/directory.h"
#include "base/error.h"

namespace ff {
namespace {

constexpr std::uint64_t kDefaultCacheBlocks = 16384;
// Long enough for the agent to give up on the controllers first, and say so.
constexpr Nanos kDefaultCallTimeout = 30 * kSecond;
constexpr Nanos kLeastCallTimeout = kSecond;  // Such a call waits for etcd's disks.
constexpr std::string_view kTokenMark = "fairfetch-job";

std::string find_credential(const JobIdentity& job, const char* given) {
  if (given != nullptr) return given;
  if (const char* value = secure_getenv("FAIRFETCH_CREDENTIAL")) return value;
  const std::filesystem::path file = job.directory / "credential";
  std::string credential;
  if (std::ifstream(file) >> credential) return credential;
  if (access(job.socket().c_str(), F_OK) != 0) job.fail_no_agent();
  fail(FF_DENIED, "no credential: set FAIRFETCH_CREDENTIAL, or make {} readable", file.string());
}

// Credentials are random, so this tells a token of an erased cluster, whose ids now mean other
// jobs and regions.
std::uint32_t fingerprint(const std::string& credential) {
  return checksum({}, std::as_bytes(std::span(credential)));
}

// The lowest of the nodes whose agents have a socket there.
std::optional<std::uint32_t> first_node(const std::filesystem::path& directory) {
  std::optional<std::uint32_t> first;
  std::error_code unknown;
  for (const auto& entry : std::filesystem::directory_iterator(directory, unknown)) {
    const std::string name = entry.path().filename();
    std::uint32_t node = 0;
    std::from_chars(&name[name.rfind('-') + 1], name.data() + name.size(), node);
    if (entry.path() == agent_socket(directory, node)) first = std::min(node, first.value_or(node));
  }
  return first;
}

// False, with the options unchanged, if this host has their agent or has no other.
bool choose_agent_of_this_host(std::string& directory, std::uint32_t& node) {
  if (access(agent_socket(directory, node).c_str(), F_OK) == 0) return false;
  const char* const named = secure_getenv("FAIRFETCH_DIR");
  for (const std::string& each : {directory, std::string(named != nullptr ? named : "")}) {
    if (const std::optional<std::uint32_t> found = first_node(each)) {
      if (each == directory && *found == node) return false;  // It has just started again.
      directory = each;
      node = *found;
      return true;
    }
  }
  return false;
}

}  // namespace

void check_length(const std::string& text, std::string_view what) {
  if (text.size() > kMaxTextBytes) fail(FF_LIMIT, "the {} is over {} bytes", what, kMaxTextBytes);
}

JobIdentity JobIdentity::from_options(const ff_job_options& options) {
  const bool has_directory = options.directory != nullptr && *options.directory != '\0';
  JobIdentity job{.directory = absolute(has_directory ? options.directory : default_directory()),
                  .node = options.node,
                  .has_own_timeout = options.timeout_ms != 0};
  job.attach = {
      .credential = find_credential(job, options.credential),
      .name = options.name != nullptr ? options.name : program_invocation_short_name,
      .cache_blocks = options.cache_blocks != 0 ? options.cache_blocks : kDefaultCacheBlocks,
      .prefetch = static_cast<std::uint32_t>(options.prefetch),
      .timeout_ms = job.has_own_timeout ? options.timeout_ms : kDefaultTimeoutMs};
  check_length(job.attach.credential, "credential");
  check_length(job.attach.name, "job's name");
  return job;
}

std::string JobIdentity::token() const {
  return fmt::format("{} {} {} {} {} {} {} {} {} {}", kTokenMark, node, attach.job.incarnation,
                     attach.job.number, attach.cache_blocks, attach.prefetch,
                     has_own_timeout ? attach.timeout_ms : 0, fingerprint(attach.credential),
                     attach.job.key, directory.string());
}

JobIdentity JobIdentity::from_token(const std::string& token, const char* credential) {
  std::istringstream fields(token);
  fields.imbue(std::locale::classic());
  std::string mark;
  ff_job_options options{.credential = credential};
  JobName name;
  std::uint32_t prefetch = 0;
  std::uint32_t print = 0;
  std::string directory;
  fields >> mark >> options.node >> name.incarnation >> name.number >> options.cache_blocks >>
      prefetch >> options.timeout_ms >> print >> name.key >> std::ws;
  if (!std::getline(fields, directory, '\0') || mark != kTokenMark || name.incarnation == 0) {
    fail(FF_INVALID, "this is not a job's token");
  }
  const bool is_elsewhere = choose_agent_of_this_host(directory, options.node);
  options.directory = directory.c_str();
  JobIdentity job = from_options(options);
  if (print != fingerprint(job.attach.credential)) {
    fail(FF_DENIED, "the token is of a job with another credential, or of another cluster");
  }
  if (!is_elsewhere) job.attach.job = name;  // A job lives on one node.
  job.attach.prefetch = prefetch;
  return job;
}

void JobIdentity::fail_no_agent() const {
  const std::string cause = std::generic_category().message(errno);
  fail(FF_UNAVAILABLE,
       "no agent is running at {} ({}): check FAIRFETCH_DIR and the node's number, or start one, "
       "as with `fairfetch cluster up`",
       socket().string(), cause);
}

Nanos JobIdentity::call_timeout_ns() const {
  return has_own_timeout ? std::max(timeout_ns(), kLeastCallTimeout) : kDefaultCallTimeout;
}

}  // namespace ff
