#include "runtime/http/admin_client.h"

#include <absl/strings/str_join.h>

#include <nlohmann/json.hpp>

#include "base/clock.h"
#include "runtime/address.h"
#include "runtime/control/crypto.h"
#include "runtime/http/http.h"

namespace ff {
namespace {

constexpr Nanos kTimeoutsInACall = 4;
constexpr std::chrono::milliseconds kRetryPause(50);

httplib::Client connect_to(const std::string& address, Nanos timeout_ns) {
  const Address parsed = Address::parse(address);
  httplib::Client client(parsed.host, parsed.port);
  configure(client, timeout_ns);
  client.set_tcp_nodelay(true);
  return client;
}

const httplib::Response& require_answer(const httplib::Result& result, const std::string& address) {
  if (!result) fail(FF_UNAVAILABLE, "{} does not answer", address);
  if (result->status != 200) {
    fail(FF_UNAVAILABLE, "{} answered with HTTP status {}", address, result->status);
  }
  return *result;
}

// Has the listener prove itself, and returns the nonce for one call to it.
std::string get_nonce(httplib::Client& client, const std::string& address,
                      const std::string& secret) {
  const std::string own = random_token();
  const httplib::Result result = client.Get("/challenge", {{kNonceHeader, own}});
  const std::optional<std::string> proof =
      decrypt(secret, proof_context(own), require_answer(result, address).body);
  if (!proof) throw Stranger(address + " has another cluster secret, or runs another version");
  const std::size_t end = proof->find('\n');
  if (const std::string proved = proof->substr(0, end); proved != address) {
    throw Stranger(fmt::format(
        "{} answered as {}: its cluster file differs, or calls are passed on", address, proved));
  }
  return fmt::format("{}-{}", proof->substr(end + 1), own);
}

}  // namespace

Json admin_call(const std::string& address, const std::string& secret, const std::string& path,
                const Json& request, Nanos timeout_ns) {
  httplib::Client client = connect_to(address, timeout_ns);
  const std::string nonce = get_nonce(client, address, secret);
  // The proof is not enough: the port may change hands before the POST, which then dials again.
  std::string body;
  Json::to_msgpack(request, body);
  body = encrypt(secret, request_context(address, path, nonce), body);
  if (body.size() > kMaxRequestBytes) fail(FF_LIMIT, "the request is too large");
  const httplib::Result result =
      client.Post(path, {{kNonceHeader, nonce}, {"Connection", "close"}}, body, kBinary);
  const std::optional<std::string> answer =
      decrypt(secret, reply_context(nonce), require_answer(result, address).body);
  if (!answer) fail(FF_UNAVAILABLE, "{} is not a daemon of this cluster", address);
  Json reply = Json::from_msgpack(*answer);
  if (reply.contains("error")) throw Error(reply.at("status"), reply.at("error"));
  return std::move(reply.at("result"));
}

Readiness probe(const std::string& address, Nanos timeout_ns) {
  httplib::Client client = connect_to(address, timeout_ns);
  const httplib::Result result = client.Get("/ready");
  if (!result) return Readiness::kSilent;
  return result->status == 200 ? Readiness::kReady : Readiness::kStarting;
}

Json ControllerClient::call(const std::string& path, const Json& request) const {
  return call(path, request, kTimeoutsInACall * timeout_ns_);
}

Json ControllerClient::call(const std::string& path, const Json& request, Nanos patience_ns) const {
  const Nanos deadline = clock_now() + patience_ns;
  std::map<std::size_t, std::string> causes;  // The latest from each controller.
  std::set<std::size_t> strangers;
  for (std::size_t next = preferred_, tries = 0;; next = (next + 1) % controllers_.size()) {
    try {
      Json reply = admin_call(controllers_[next].admin, secret_, path, request, timeout_ns_);
      preferred_ = next;
      return reply;
    } catch (const Error& error) {
      if (dynamic_cast<const Stranger*>(&error) != nullptr) {
        strangers.insert(next);
        if (strangers.size() == controllers_.size()) throw;
      } else if (error.status() != FF_UNAVAILABLE) {
        preferred_ = next;
        throw;
      }
      causes[next] = error.what();
      if (clock_now() >= deadline && (patience_ns > 0 || causes.size() == controllers_.size())) {
        std::set<std::string> distinct;
        for (const auto& [controller, cause] : causes) distinct.insert(cause);
        fail(FF_UNAVAILABLE, "no controller can help: {}", absl::StrJoin(distinct, "; "));
      }
    }
    if (++tries % controllers_.size() == 0) std::this_thread::sleep_for(kRetryPause);
  }
}

}  // namespace ff
