#include "runtime/control/etcd_client.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "runtime/http/http.h"

namespace ff {
namespace {

using Json = nlohmann::json;

constexpr std::string_view kPrefix = "/fairfetch/";
constexpr std::string_view kPastPrefix = "/fairfetch0";
constexpr Nanos kMostStretch = 8;

std::string encode(std::string_view bytes) { return absl::Base64Escape(std::string(bytes)); }
std::string encode_key(const std::string& key) { return encode(std::string(kPrefix) + key); }

std::string decode(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) fail(FF_UNAVAILABLE, "etcd sent malformed base64");
  return bytes;
}

// The gateway sends 64-bit numbers as strings, and leaves out zeros.
std::int64_t number(const Json& object, const char* key) {
  return std::stoll(object.value(key, "0"));
}

Json comparison(const EtcdClient::Expectation& expected) {
  Json compare{{"key", encode_key(expected.key)}, {"result", "EQUAL"}};
  compare.update(expected.value ? Json{{"target", "VALUE"}, {"value", encode(*expected.value)}}
                                : Json{{"target", "VERSION"}, {"version", 0}});
  return Json::array({compare});
}

std::unique_ptr<httplib::Client> make_client(const std::string& endpoint, const EtcdTls& tls) {
  std::unique_ptr<httplib::Client> client;
  if (endpoint.starts_with(kUnixScheme)) {
    client = std::make_unique<httplib::Client>(endpoint.substr(kUnixScheme.size()), 0);
    client->set_address_family(AF_UNIX);
    client->set_default_headers({{"Host", "localhost"}});
    return client;
  }
  client = std::make_unique<httplib::Client>(endpoint, tls.certificate, tls.key);
  if (!client->is_valid()) fail(FF_INVALID, "can't load the certificate and key for {}", endpoint);
  if (!tls.authority.empty()) client->set_ca_cert_path(tls.authority);
  client->set_tcp_nodelay(true);
  return client;
}

}  // namespace

EtcdClient::EtcdClient(const ClusterConfig& config)
    : endpoints_(config.etcd),
      timeout_ns_(std::max(config.timing.suspect_ns, Timing{}.suspect_ns)) {
  for (const std::string& endpoint : endpoints_) {
    clients_.push_back(make_client(endpoint, config.etcd_tls));
  }
}

EtcdClient::~EtcdClient() = default;

Json EtcdClient::call(const std::string& path, const Json& request) {
  httplib::Client& client = *clients_[current_];
  // A request that is sent as etcd's leader dies hangs for seconds, so the first wait is short. It
  // grows once every member has failed, in case etcd is only slow.
  const auto rounds = failures_ / static_cast<Nanos>(clients_.size());
  configure(client, timeout_ns_ * std::min(1 + rounds, kMostStretch));
  const httplib::Result result = client.Post("/v3/" + path, request.dump(), "application/json");
  Json reply = result ? Json::parse(result->body, nullptr, false) : Json();
  if (result && result->status == 200 && reply.is_object()) {
    // Only a write shows that the disk is quick again.
    if (request.contains("success")) failures_ = 0;
    return reply;
  }
  const std::string& endpoint = endpoints_[current_];
  current_ = (current_ + 1) % clients_.size();
  ++failures_;
  if (!reply.is_object()) fail(FF_UNAVAILABLE, "etcd at {} does not answer", endpoint);
  fail(FF_UNAVAILABLE, "etcd at {}: {}", endpoint, reply.value("error", "unknown error"));
}

std::optional<EtcdClient::Listing> EtcdClient::list_unless(const Expectation& expected,
                                                           std::int64_t after_revision) {
  Json changed{{"key", encode(kPrefix)}, {"range_end", encode(kPastPrefix)}};
  Json counted = changed;
  changed["min_mod_revision"] = after_revision + 1;
  counted["count_only"] = true;
  const Json reply =
      call("kv/txn", {{"compare", comparison(expected)},
                      {"failure", {{{"request_range", changed}}, {{"request_range", counted}}}}});
  if (reply.value("succeeded", false)) return std::nullopt;

  const Json& responses = reply.at("responses");
  Listing listing;
  listing.revision = number(reply.at("header"), "revision");
  listing.count = static_cast<std::size_t>(number(responses.at(1).at("response_range"), "count"));
  for (const Json& entry : responses.at(0).at("response_range").value("kvs", Json::array())) {
    listing.values[decode(entry.at("key")).substr(kPrefix.size())] =
        decode(entry.value("value", ""));
  }
  return listing;
}

std::optional<std::int64_t> EtcdClient::commit_if(
    const Expectation& expected, const std::map<std::string, std::optional<std::string>>& edit) {
  Json writes = Json::array();
  for (const auto& [key, value] : edit) {
    Json write{{"key", encode_key(key)}};
    if (value) write["value"] = encode(*value);
    writes.push_back({{value ? "request_put" : "request_delete_range", write}});
  }
  const Json reply = call("kv/txn", {{"compare", comparison(expected)}, {"success", writes}});
  if (!reply.value("succeeded", false)) return std::nullopt;
  return number(reply.at("header"), "revision");
}

}  // namespace ff
