#include "runtime/control/etcd_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "runtime/control/etcd_connection.h"

namespace ff {
namespace {

using Json = nlohmann::json;

constexpr Nanos kMostStretch = 8;
constexpr std::string_view kNoSpace = "space exceeded";
// Every cluster's prefix begins with one of these.
constexpr const char* kUnnamedPrefix = "/fairfetch/";
constexpr const char* kNamedPrefix = "/fairfetch-";

std::string encode(std::string_view bytes) { return absl::Base64Escape(std::string(bytes)); }

std::string decode(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) fail(FF_UNAVAILABLE, "etcd sent malformed base64");
  return bytes;
}

// The gateway sends 64-bit numbers as strings, and leaves out zeros.
std::int64_t number(const Json& object, const char* key) {
  return std::stoll(object.value(key, "0"));
}

Json keys_under(const std::string& prefix) {
  std::string past = prefix;
  ++past.back();
  return {{"key", encode(prefix)}, {"range_end", encode(past)}};
}

// No key has an empty value.
EtcdClient::Expectation never() { return {"room", ""}; }

Json count_of(Json keys) {
  keys["count_only"] = true;
  return {{"request_range", std::move(keys)}};
}

std::int64_t count_in(const Json& reply, std::size_t response) {
  return number(reply.at("responses").at(response).at("response_range"), "count");
}

// What follows "etcd at ENDPOINT".
std::string describe_failure(int status, const std::string& body) {
  constexpr std::size_t kMostQuoted = 200;
  if (status == 200) return "sends something other than etcd's JSON";
  const Json reply = Json::parse(body, nullptr, false);
  const Json said =
      reply.is_object() ? reply.value("message", reply.value("error", Json())) : Json();
  const std::string cause =
      said.is_string()
          ? said.get<std::string>()
          : fmt::format("HTTP status {}: {}", status,
                        absl::CHexEscape(body.substr(0, std::min(body.find('\n'), kMostQuoted))));
  if (status == 404 && !said.is_string()) {
    return fmt::format("has no JSON gateway ({}): set enable-grpc-gateway to true", cause);
  }
  if (absl::StrContains(cause, "user name is empty") || absl::StrContains(cause, "CommonName")) {
    return fmt::format(
        "wants a user ({}): fairfetch needs an etcd without users and roles, which certificates "
        "guard",
        cause);
  }
  const bool is_full = cause.find(kNoSpace) != std::string::npos;
  return is_full ? fmt::format(
                       "has used up its quota ({}): compact and defragment it, then "
                       "`etcdctl alarm disarm`",
                       cause)
                 : "refuses: " + cause;
}

}  // namespace

EtcdClient::EtcdClient(const ClusterConfig& config)
    : prefix_(config.name.empty() ? kUnnamedPrefix : kNamedPrefix + config.name + "/"),
      endpoints_(config.etcd),
      timeout_ns_(std::max(config.timing.suspect_ns, Timing{}.suspect_ns)) {
  for (const std::string& endpoint : endpoints_) {
    clients_.push_back(std::make_unique<EtcdConnection>(endpoint, config.etcd_tls));
  }
}

EtcdClient::~EtcdClient() = default;

Json EtcdClient::call(const std::string& path, const Json& request) {
  // A request that is sent as etcd's leader dies hangs for seconds, so the first wait is short. It
  // grows once every member has failed, in case etcd is only slow.
  const auto rounds = failures_ / static_cast<Nanos>(clients_.size());
  const Nanos timeout_ns = timeout_ns_ * std::min(1 + rounds, kMostStretch);
  const std::string& endpoint = endpoints_[current_];
  const auto give_up = [&](std::string_view cause) {
    current_ = (current_ + 1) % clients_.size();
    ++failures_;
    return Error(FF_UNAVAILABLE, fmt::format("etcd at {} {}", endpoint, cause));
  };
  HttpReply response;
  try {
    response = clients_[current_]->post("/v3/" + path, request.dump(), timeout_ns);
  } catch (const Error& failure) {
    throw give_up(failure.what());
  }
  Json reply = Json::parse(response.body, nullptr, false);
  if (response.status == 200 && reply.is_object()) {
    // Only a write shows that the disk is quick again.
    if (request.contains("success")) failures_ = 0;
    revision_ = number(reply.value("header", Json::object()), "revision");
    return reply;
  }
  throw give_up(describe_failure(response.status, response.body));
}

Json EtcdClient::comparison(const Expectation& expected) const {
  Json compare{{"key", encode(prefix_ + expected.key)}, {"result", "EQUAL"}};
  compare.update(expected.value ? Json{{"target", "VALUE"}, {"value", encode(*expected.value)}}
                                : Json{{"target", "VERSION"}, {"version", 0}});
  return Json::array({compare});
}

// etcd checks its quota before the condition, which never holds.
std::string EtcdClient::check_room() {
  try {
    commit_if(never(), {{"room", ""}});
  } catch (const Error& error) {
    if (std::string_view(error.what()).find(kNoSpace) != std::string::npos) return error.what();
  }
  return "";
}

EtcdClient::Neighbours EtcdClient::count_neighbours() {
  const std::string zero = encode(std::string(1, '\0'));  // As a range's end, it means no end.
  const Json counts{count_of({{"key", zero}, {"range_end", zero}}), count_of(keys_under(prefix_)),
                    count_of(keys_under(kUnnamedPrefix)), count_of(keys_under(kNamedPrefix))};
  const Json reply = call("kv/txn", {{"success", counts}});
  const std::int64_t all = count_in(reply, 0);
  return {all - count_in(reply, 1), all - count_in(reply, 2) - count_in(reply, 3)};
}

void EtcdClient::compact(std::int64_t revision) {
  try {
    call("kv/compaction", {{"revision", revision}});
  } catch (const Error& error) {
    // Another of etcd's users has gone further.
    if (!std::string_view(error.what()).ends_with("has been compacted")) throw;
  }
}

Json EtcdClient::keys_in(const Range& range) const {
  Json keys{{"key", encode(prefix_ + range.first)}};
  if (!range.end.empty()) keys["range_end"] = encode(prefix_ + range.end);
  if (range.limit != 0) keys["limit"] = range.limit;
  return keys;
}

std::optional<EtcdClient::Values> EtcdClient::read_unless(
    const std::optional<Expectation>& expected, const std::vector<Range>& ranges) {
  Json reads = Json::array();
  for (const Range& range : ranges) reads.push_back({{"request_range", keys_in(range)}});
  const Json reply =
      call("kv/txn", {{"compare", comparison(expected.value_or(never()))}, {"failure", reads}});
  if (reply.value("succeeded", false)) return std::nullopt;
  Values values;
  for (const Json& response : reply.at("responses")) {
    const Json& range = response.at("response_range");
    if (!range.contains("kvs")) continue;
    for (const Json& entry : range["kvs"]) {
      values[decode(entry.at("key")).substr(prefix_.size())] = decode(entry.value("value", ""));
    }
  }
  return values;
}

bool EtcdClient::commit_if(const Expectation& expected,
                           const std::map<std::string, std::optional<std::string>>& edit,
                           const std::optional<Range>& erased) {
  Json writes = Json::array();
  if (erased) writes.push_back({{"request_delete_range", keys_in(*erased)}});
  for (const auto& [key, value] : edit) {
    Json write{{"key", encode(prefix_ + key)}};
    if (value) write["value"] = encode(*value);
    writes.push_back({{value ? "request_put" : "request_delete_range", write}});
  }
  const Json reply = call("kv/txn", {{"compare", comparison(expected)}, {"success", writes}});
  return reply.value("succeeded", false);
}

}  // namespace ff
