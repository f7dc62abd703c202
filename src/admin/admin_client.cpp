// A caller sends GET /challenge, and the daemon answers with its admin address, its wire version
// and a challenge. If that is the address that was dialled, the caller POSTs its call, which the
// daemon takes once, within 10 s. All three bodies are encrypted with AES-256-GCM, under keys that
// come from the secret and both sides' nonces. The challenge ends with the number of the daemon's
// open connections. For each 128 of those, a controller's caller waits one more timeout, up to
// eight.
#include "admin/admin_client.h"

#include <absl/strings/str_join.h>

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "admin/crypto.h"
#include "admin/http_client.h"
#include "base/clock.h"

namespace ff {
namespace {

constexpr Nanos kTimeoutsInACall = 4;
// For busy controllers, a wait grows by so much at most. So does a call that has no deadline.
constexpr Nanos kMostStretch = 8;
// Allows each of two clocks to be 1% off.
constexpr Nanos kDriftMarginDivisor = 50;
constexpr Nanos kRetryPause = 50 * kMillisecond;

thread_local const OnBehalf* on_behalf = nullptr;

std::string body_of(HttpReply reply, const std::string& address) {
  if (reply.status != 200) {
    fail(FF_UNAVAILABLE, "{} answered with HTTP status {}", address, reply.status);
  }
  return std::move(reply.body);
}

// Has the listener prove itself, and returns the nonce for one call to it.
std::string get_nonce(HttpClient& client, const std::string& address, const std::string& secret,
                      Nanos timeout_ns) {
  const std::string own = random_token();
  const HttpRequest request{.path = "/challenge", .nonce = own};
  const std::optional<std::string> proof =
      decrypt(secret, proof_context(own),
              body_of(client.send(request, kMaxStrangerBytes, timeout_ns), address));
  if (!proof) throw Stranger(address + " has another cluster secret, or runs another version");
  const std::size_t end = proof->find('\n');
  if (const std::string proved = proof->substr(0, end); proved != address) {
    throw Stranger(fmt::format(
        "{} answered as {}: its cluster file differs, or calls are passed on", address, proved));
  }
  return fmt::format("{}-{}", proof->substr(end + 1), own);
}

// A caller that gave up in a crowd would join the end of another controller's queue. Controllers
// that commit at once void each other's commits, so all would then wait longer still.
Nanos stretch_for_crowd(const std::string& nonce) {
  constexpr Nanos kCallsInATimeout = 128;
  const std::size_t mark = nonce.find(kCrowdMark);
  const Nanos crowd = mark == std::string::npos ? 0 : std::strtoll(&nonce[mark + 1], nullptr, 10);
  return std::clamp<Nanos>(1 + crowd / kCallsInATimeout, 1, kMostStretch);
}

// One copy of a call, to one daemon.
struct Attempt {
  Nanos deadline = kNever;
  // The catalog's calls do. The rest must also serve to stop a cluster of the release before.
  bool needs_same_version = false;
  bool is_repeat = false;
  bool is_change = false;
  Nanos reply_timeout_ns = 0;  // If that is longer than the challenge's.
  bool is_sent = false;
  Nanos sent_at = 0;
  Nanos expires_at = kNever;   // At the daemon, and no sooner.
  Nanos unanswered_until = 0;  // Until then the daemon may still take it up.

  Json run(const std::string& address, const std::string& secret, const std::string& path,
           const Json& request, Nanos timeout_ns);
  Json run_until_in_turn(const std::string& address, const std::string& secret,
                         const std::string& path, const Json& request, Nanos timeout_ns,
                         Nanos until);
  // Throws if there is none.
  [[nodiscard]] Nanos time_left(Nanos timeout_ns) const {
    const Nanos left = std::min(timeout_ns, deadline - clock_now());
    if (left < kMillisecond) fail(FF_UNAVAILABLE, "the call's time has run out");
    return left;
  }
  // Whether the daemon took the call, and had it for all its time.
  [[nodiscard]] bool has_expired() const { return is_sent && clock_now() >= expires_at; }
};

Json Attempt::run(const std::string& address, const std::string& secret, const std::string& path,
                  const Json& request, Nanos timeout_ns) {
  HttpClient client(address);
  const Nanos began_at = clock_now();
  std::string nonce = get_nonce(client, address, secret, time_left(timeout_ns));
  if (needs_same_version && !nonce.starts_with(version_mark())) {
    throw Stranger(address + " runs another version");
  }
  if (is_change && OnBehalf::has_program_ended()) {
    deadline = 0;
    fail(FF_UNAVAILABLE, "the program has ended");
  }
  if (reply_timeout_ns != 0)
    reply_timeout_ns = std::max(reply_timeout_ns, stretch_for_crowd(nonce) * timeout_ns);
  // The daemon counts this from its challenge, which it issued before now.
  const Nanos patience_ns = time_left(std::max(timeout_ns, reply_timeout_ns));
  const Nanos life_ns = patience_ns - patience_ns / kDriftMarginDivisor;
  sent_at = clock_now();
  expires_at = began_at + life_ns;
  nonce += fmt::format("{}{}", kPatienceMark, life_ns);
  // The proof is not enough: another listener may have passed it on.
  std::string body;
  if (is_repeat && request.contains("change")) {
    Json repeat = request;
    repeat["is_repeat"] = true;
    Json::to_msgpack(repeat, body);
  } else {
    Json::to_msgpack(request, body);
  }
  body = encrypt(secret, request_context(address, path, nonce), body);
  if (body.size() > kMaxRequestBytes) fail(FF_LIMIT, "the request is too large");
  const auto note_sending = [&] {
    is_sent |= client.has_sent();
    if (client.has_sent()) unanswered_until = sent_at + patience_ns;
  };
  HttpReply result;
  try {
    result = client.send({true, path, nonce, std::move(body)}, kMaxReplyBytes, patience_ns);
    note_sending();
  } catch (const Error&) {
    note_sending();
    throw;
  }
  const std::optional<std::string> answer =
      decrypt(secret, reply_context(nonce), body_of(std::move(result), address));
  if (!answer) fail(FF_UNAVAILABLE, "{} is not a daemon of this cluster", address);
  unanswered_until = 0;
  Json reply = Json::from_msgpack(*answer);
  if (reply.contains("error")) throw Error(reply.at("status"), reply.at("error"));
  return std::move(reply.at("result"));
}

// Rivals that came again together would overtake each other again.
Json Attempt::run_until_in_turn(const std::string& address, const std::string& secret,
                                const std::string& path, const Json& request, Nanos timeout_ns,
                                Nanos until) {
  constexpr Nanos kLongestPause = 256 * kMillisecond;
  for (Nanos longest = kMillisecond;; longest = std::min(2 * longest, kLongestPause)) {
    try {
      return run(address, secret, path, request, timeout_ns);
    } catch (const Error& error) {
      if (error.what() != kChangeIsOvertaken || clock_now() + longest >= until) throw;
    }
    is_repeat = true;  // Its other parts may have been made.
    std::this_thread::sleep_for(
        std::chrono::nanoseconds(random_id() % static_cast<std::uint64_t>(longest)));
  }
}

// Nodes that have not confirmed a change may serve until their permits end. That is longer than a
// controller may take, so the caller waits.
Json outwait_silent_nodes(Json reply, Nanos deadline) {
  if (!reply.contains("wait_ns")) return reply;
  const Nanos wait_ns = reply.at("wait_ns");
  const NodeId node = reply.at("node");
  if (clock_now() + wait_ns > deadline) {
    if (!reply.value("is_made", true))
      fail(FF_UNAVAILABLE, "the name is being changed, and that waits for node {}", node);
    fail(FF_UNAVAILABLE,
         "{}, but node {} can't be reached, and its jobs may use what it took away for {} s more",
         kChangeIsMade, node, (wait_ns + kSecond - 1) / kSecond);
  }
  std::this_thread::sleep_for(std::chrono::nanoseconds(wait_ns));
  if (reply.contains("error")) throw Error(reply.at("status"), reply.at("error"));
  return std::move(reply.at("reply"));
}

// With controllers that are only busy.
Nanos end_of_patience(Nanos deadline, Nanos patience_ns) {
  return deadline != kNever ? deadline : clock_now() + kMostStretch * patience_ns;
}

[[noreturn]] void give_up(const std::string& made,
                          const std::map<std::size_t, std::string>& causes) {
  if (!made.empty()) throw Error(FF_UNAVAILABLE, made);
  std::set<std::string> distinct;
  for (const auto& [controller, cause] : causes) distinct.insert(cause);
  fail(FF_UNAVAILABLE, "no controller can help: {}", absl::StrJoin(distinct, "; "));
}

}  // namespace

Json admin_call(const std::string& address, const std::string& secret, const std::string& path,
                const Json& request, Nanos timeout_ns) {
  return Attempt().run(address, secret, path, request, timeout_ns);
}

OnBehalf::OnBehalf(std::function<bool()> has_ended) : has_ended_(std::move(has_ended)) {
  on_behalf = this;
}

OnBehalf::~OnBehalf() { on_behalf = nullptr; }

bool OnBehalf::has_program_ended() { return on_behalf != nullptr && on_behalf->has_ended_(); }

std::string doubt_after_repeat(std::string_view refusal) {
  return fmt::format(
      "a controller failed during the call, which may have taken effect, and by now {}", refusal);
}

Readiness probe(const std::string& address, Nanos timeout_ns) {
  try {
    const HttpReply reply =
        HttpClient(address).send({.path = "/serving"}, kMaxStrangerBytes, timeout_ns);
    return reply.status == 200 ? Readiness::kReady : Readiness::kStarting;
  } catch (const Error&) {
    return Readiness::kSilent;
  }
}

std::optional<int> running_version(const std::string& address, const std::string& secret,
                                   Nanos timeout_ns) try {
  HttpClient client(address);
  return version_in(get_nonce(client, address, secret, timeout_ns));
} catch (const Error&) {
  return std::nullopt;
}

Json ControllerClient::call(const std::string& path, const Json& request) const {
  return call(path, request, kTimeoutsInACall * timeout_ns_);
}

Json ControllerClient::call(const std::string& path, const Json& request, Nanos patience_ns) const {
  Attempts attempts;
  return outwait_silent_nodes(go_round(path, request, patience_ns, std::nullopt, attempts), kNever);
}

Json ControllerClient::change(const std::string& path, const Json& request, Nanos deadline,
                              bool* was_repeated) const {
  Attempts attempts;
  Json reply;
  try {
    reply = go_round(path, request, kTimeoutsInACall * timeout_ns_, deadline, attempts);
  } catch (const Error& error) {
    if (error.status() == FF_NOT_FOUND && attempts.is_any_sent && !request.contains("change"))
      throw Error(FF_UNAVAILABLE, doubt_after_repeat(error.what()));
    if (error.status() == FF_UNAVAILABLE && attempts.is_any_sent) {
      is_in_doubt_ = true;
      if (attempts.causes.size() < controllers_.size()) settle();
      const bool is_made = std::string_view(error.what()).starts_with(kChangeIsMade);
      throw ChangeInDoubt(fmt::format(
          "{}{}", error.what(), is_made ? "" : "; the change may have taken effect, or may yet"));
    }
    throw;
  }
  if (was_repeated != nullptr) *was_repeated = attempts.is_any_sent;
  return outwait_silent_nodes(std::move(reply), deadline);
}

Json ControllerClient::change_once(const std::string& path, Json request, std::uint64_t receipts,
                                   Nanos deadline) const {
  request.emplace("change", random_id());
  request.emplace("since", receipts);
  return change(path, request, deadline);
}

void ControllerClient::settle() const {
  if (!is_in_doubt_.exchange(false)) return;
  try {
    call("/settle", {}, 0);
  } catch (const Error&) {
    is_in_doubt_ = true;
  }
}

Nanos ControllerClient::note_wait(Nanos waited_ns) const {
  return reply_timeout_ns_ = std::clamp(3 * waited_ns, timeout_ns_, kMostStretch * timeout_ns_);
}

Json ControllerClient::go_round(const std::string& path, const Json& request, Nanos patience_ns,
                                std::optional<Nanos> deadline, Attempts& attempts) const {
  // NOLINTNEXTLINE(clang-analyzer-deadcode.DeadStores): it is read after a catch.
  Nanos patient_until = clock_now() + patience_ns;
  // NOLINTNEXTLINE(clang-analyzer-deadcode.DeadStores): so is this.
  const Nanos busy_until = end_of_patience(deadline.value_or(kNever), patience_ns);
  std::set<std::size_t> strangers;
  std::string made;  // It says more than any other controller's failure.
  std::size_t next = preferred_;
  std::size_t tries = 0;
  Nanos reply_timeout_ns = reply_timeout_ns_;
  const auto prefer_this_one = [&] {
    if (tries != 0) preferred_ = next;  // Otherwise another may have been preferred meanwhile.
  };
  for (;;) {
    Attempt attempt{.deadline = deadline.value_or(kNever),
                    .needs_same_version = true,
                    .is_repeat = attempts.is_any_sent,
                    .is_change = deadline.has_value(),
                    .reply_timeout_ns = reply_timeout_ns};
    try {
      Json reply = attempt.run_until_in_turn(controllers_[next].admin, secret_, path, request,
                                             timeout_ns_, busy_until);
      attempts.is_any_sent |= attempt.is_repeat;
      note_wait(clock_now() - attempt.sent_at);
      prefer_this_one();
      return reply;
    } catch (const Error& error) {
      if (dynamic_cast<const Stranger*>(&error) != nullptr) {
        strangers.insert(next);
      } else if (error.status() != FF_UNAVAILABLE) {
        prefer_this_one();
        throw;
      }
      if (strangers.size() == controllers_.size()) throw;
      attempts.causes[next] = error.what();
      if (attempts.causes[next].starts_with(kChangeIsMade)) made = error.what();
    }
    attempts.is_any_sent |= attempt.is_sent;
    if (attempt.has_expired()) {
      reply_timeout_ns = note_wait(clock_now() - attempt.sent_at);
      patient_until = std::min(clock_now() + patience_ns, busy_until);
    }
    preferred_ = next = (next + 1) % controllers_.size();
    // A connection that is cut says nothing of the copy that it has carried.
    if (deadline)
      std::this_thread::sleep_for(std::chrono::nanoseconds(attempt.unanswered_until - clock_now()));
    ++tries;
    const Nanos pause_ns = tries % controllers_.size() == 0 ? kRetryPause : 0;
    const Nanos now = clock_now();
    const bool is_tired = now >= patient_until && tries >= controllers_.size();
    if (is_tired || now + pause_ns + kMillisecond >= attempt.deadline) break;
    std::this_thread::sleep_for(std::chrono::nanoseconds(pause_ns));
  }
  give_up(made, attempts.causes);
}

}  // namespace ff
