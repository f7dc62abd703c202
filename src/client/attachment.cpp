#include "client/attachment.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include <fstream>

#include "base/clock.h"
#include "base/directory.h"
#include "base/pack.h"
#include "base/shared_memory.h"

namespace ff {
namespace {

constexpr std::uint64_t kDefaultCacheBlocks = 16384;
constexpr std::uint32_t kDefaultTimeoutMs = 10'000;
// Long enough for the agent to give up on the controllers first, and say so.
constexpr Nanos kDefaultCallTimeout = 30 * kSecond;
constexpr Nanos kLeastCallTimeout = kSecond;  // Such a call waits for etcd's disks.
constexpr Nanos kSetUpPerBlock = 20 * kMicrosecond;

// Rises in each child. Reading it costs a hit no system call, as getpid would.
std::atomic<std::uint32_t> forks = 0;

std::uint32_t count_forks() {
  static std::once_flag once;
  std::call_once(once, [] { pthread_atfork(nullptr, nullptr, [] { ++forks; }); });
  return forks;
}

std::filesystem::path directory_of(const ff_job_options& options) {
  return options.directory != nullptr && *options.directory != '\0' ? options.directory
                                                                    : default_directory();
}

LocalSocket connect_to(const std::filesystem::path& path) {
  auto socket = LocalSocket::connect(path);
  if (!socket) {
    fail(FF_UNAVAILABLE,
         "no agent is running at {} ({}): check FAIRFETCH_DIR and the node's number, or start one, "
         "as with `fairfetch cluster up`",
         path.string(), std::generic_category().message(errno));
  }
  return std::move(*socket);
}

std::string credential_of(const ff_job_options& options) {
  if (options.credential != nullptr) return options.credential;
  if (const char* value = secure_getenv("FAIRFETCH_CREDENTIAL")) return value;
  const std::filesystem::path file = directory_of(options) / "credential";
  std::string credential;
  if (!(std::ifstream(file) >> credential)) {
    fail(FF_DENIED, "no credential: set FAIRFETCH_CREDENTIAL, or make {} readable", file.string());
  }
  return credential;
}

void check_length(const std::string& text, std::string_view what) {
  if (text.size() > kMaxTextBytes) fail(FF_LIMIT, "the {} is over {} bytes", what, kMaxTextBytes);
}

JobReply accepted(const LocalSocket::Packet& packet) {
  auto reply = unpack<JobReply>(packet.bytes);
  if (reply.status != FF_OK) throw Error(static_cast<Status>(reply.status), reply.message);
  return reply;
}

AttachCall attach_call(const ff_job_options& options) {
  AttachCall call{
      .credential = credential_of(options),
      .name = options.name != nullptr ? options.name : program_invocation_short_name,
      .cache_blocks = options.cache_blocks != 0 ? options.cache_blocks : kDefaultCacheBlocks,
      .prefetch = static_cast<std::uint32_t>(options.prefetch),
      .timeout_ms = options.timeout_ms != 0 ? options.timeout_ms : kDefaultTimeoutMs};
  check_length(call.credential, "credential");
  check_length(call.name, "job's name");
  return call;
}

}  // namespace

Attachment::Attachment(const ff_job_options& options)
    : forks_at_attach_(count_forks()),
      path_(agent_socket(directory_of(options), options.node)),
      socket_(connect_to(path_)),
      attach_(attach_call(options)),
      call_timeout_ns_(options.timeout_ms != 0 ? std::max(timeout_ns(), kLeastCallTimeout)
                                               : kDefaultCallTimeout),
      files_(greet()),
      leases_(map_shared(files_[kLeasesFile].get(), Sharing::kReadOnly)),
      cache_memory_(map_shared(files_[kCacheFile].get(), Sharing::kReadOnly)),
      rings_(map_shared(files_[kRingsFile].get(), Sharing::kReadWrite)),
      cache_(CacheLayout(attach_.cache_blocks), cache_memory_.data()),
      pieces_(PieceLayout(CacheLayout(attach_.cache_blocks)),
              {cache_memory_.data(), piece_marks(rings())}) {
  make_resident(cache_memory_, Sharing::kReadOnly);
  for (const JobFile mapped : {kLeasesFile, kCacheFile, kRingsFile}) files_[mapped] = {};
}

std::vector<FileDescriptor> Attachment::greet() {
  const auto blocks = static_cast<Nanos>(std::min(attach_.cache_blocks, kMaxCacheBlocks));
  auto packet =
      exchange(pack(attach_), false, clock_now() + call_timeout_ns_ + blocks * kSetUpPerBlock);
  may_spin_ = accepted(packet).spin;
  if (packet.files.size() != kJobFiles) fail(FF_LIMIT, "can't attach: too many open files");
  return std::move(packet.files);
}

void Attachment::require_own_process() const {
  if (forks.load(std::memory_order_relaxed) != forks_at_attach_) {
    fail(FF_INVALID, "this job was attached before a fork: attach again in the child");
  }
}

// The sole use of the socket. ThreadSanitizer follows a timed_mutex only on the wall clock.
class Attachment::Turn {
 public:
  Turn(Attachment& owner, Nanos deadline) : owner_(owner) {
    std::unique_lock lock(owner.turn_mutex_);
    const std::chrono::nanoseconds patience(deadline - clock_now());
    if (!owner.turn_ended_.wait_for(lock, patience, [&] { return !owner.is_calling_; })) {
      owner.fail_silent();
    }
    owner.is_calling_ = true;
  }
  ~Turn() {
    const std::lock_guard lock(owner_.turn_mutex_);
    owner_.is_calling_ = false;
    owner_.turn_ended_.notify_one();
  }
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;

 private:
  Attachment& owner_;
};

Nanos Attachment::call_deadline() const { return clock_now() + call_timeout_ns_; }

JobReply Attachment::call(const JobCall& request, Nanos deadline) {
  require_own_process();
  check_length(request.name, "region's name");
  const Turn turn(*this, deadline);
  const bool opens = request.verb == JobVerb::kOpen || request.verb == JobVerb::kCreate;
  // The agent does a close in its turn, whether or not anybody waits. A program that cleans up
  // after a timeout must not meet another for each of its regions.
  return accepted(exchange(pack(request), opens, deadline, request.verb != JobVerb::kClose));
}

LocalSocket::Packet Attachment::exchange(const std::string& request, bool opens, Nanos deadline,
                                         bool waits_behind_others) {
  send(request, opens);
  for (std::size_t earlier = owed_.size() - 1; earlier > 0; --earlier) {
    const bool opened = owed_.front();
    const auto packet = receive(waits_behind_others ? deadline : 0);
    // A call that timed out may have opened a region, and nobody holds that handle.
    const HandleId orphan = opened ? unpack<JobReply>(packet.bytes).handle : 0;
    if (orphan != 0) send(pack(JobCall{.verb = JobVerb::kClose, .handle = orphan}), false);
  }
  return receive(deadline);
}

LocalSocket::Packet Attachment::receive(Nanos deadline) {
  auto packet = socket_.receive(std::max<Nanos>(deadline - clock_now(), 1));
  if (!packet) fail_silent();
  owed_.pop_front();
  return std::move(*packet);
}

void Attachment::send(const std::string& request, bool opens) {
  // An agent that turns a job away may have closed the socket already, and left its reason there.
  if (!socket_.send(request) && !is_lost()) fail_silent();
  owed_.push_back(opens);
}

void Attachment::fail_silent() const {
  if (is_lost()) fail_lost();
  fail(FF_UNAVAILABLE, "the agent at {}, or the controllers, did not answer in {} ms",
       path_.string(), call_timeout_ns_ / kMillisecond);
}

void Attachment::fail_lost() const {
  fail(FF_UNAVAILABLE, "the agent at {} has stopped: attach again once it is back", path_.string());
}

void Attachment::ring(std::atomic<Listener>& listener, JobFile bell) const {
  // The agent sets the flag and then looks for work, so one of the two sides sees the other.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (listener.load(std::memory_order_relaxed) != Listener::kPolling &&
      listener.exchange(Listener::kPolling) != Listener::kPolling) {
    eventfd_write(files_[bell].get(), 1);
  }
}

}  // namespace ff
