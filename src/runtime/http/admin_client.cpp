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
  if (result->status == 401) fail(FF_DENIED, "{} has another cluster secret", address);
  if (result->status == 413) fail(FF_LIMIT, "the request is too large");
  if (result->status != 200) {
    fail(FF_UNAVAILABLE, "{} answered with HTTP status {}", address, result->status);
  }
  return *result;
}

}  // namespace

Json admin_call(const std::string& address, const std::string& secret, const std::string& path,
                const Json& request, Nanos timeout_ns) {
  httplib::Client client = connect_to(address, timeout_ns);
  const std::string nonce =
      fmt::format("{}-{:x}", require_answer(client.Get("/challenge"), address).body, random_id());
  std::string body;
  Json::to_msgpack(request, body);
  const std::string signature = sign(secret, signed_request(nonce, path, body));
  const httplib::Result result = client.Post(
      path, {{kNonceHeader, nonce}, {kSignatureHeader, signature}, {"Connection", "close"}}, body,
      kMessagePack);
  const httplib::Response& response = require_answer(result, address);
  if (!is_signed(secret, signed_reply(signature, response.body),
                 response.get_header_value(kSignatureHeader))) {
    fail(FF_UNAVAILABLE, "{} is not a daemon of this cluster", address);
  }
  Json reply = Json::from_msgpack(response.body);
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
  for (std::size_t next = preferred_, tries = 0;; next = (next + 1) % controllers_.size()) {
    try {
      Json reply = admin_call(controllers_[next].admin, secret_, path, request, timeout_ns_);
      preferred_ = next;
      return reply;
    } catch (const Error& error) {
      if (error.status() != FF_UNAVAILABLE) {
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
