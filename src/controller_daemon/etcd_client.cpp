#include "controller_daemon/etcd_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <netdb.h>

#include <nlohmann/json.hpp>

#include "admin/http.h"
#include "base/clock.h"
#include "config/address.h"
#include "net/resolver.h"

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
std::string describe_failure(httplib::Error error, int status, const std::string& body) {
  constexpr std::size_t kMostQuoted = 200;
  if (status > 0 && status != 200) {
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
  switch (error) {
    case httplib::Error::Success:
      return "sends something other than etcd's JSON";
    case httplib::Error::Connection:
      return "can't be connected to";
    case httplib::Error::SSLConnection:
      return "fails the TLS handshake";
    case httplib::Error::SSLLoadingCerts:
      return "can't be verified: etcd_tls.authority does not load";
    default:
      // Versions of the library differ in how many errors they have for this.
      return absl::StrContains(httplib::to_string(error), "erification")
                 ? "has a certificate that is not from etcd_tls.authority, or not for that address"
                 : "does not answer";
  }
}

// The library would match the case of a certificate's name.
std::string address_in(const std::string& url) {
  return absl::AsciiStrToLower(url.substr(url.find("//") + 2));
}

// The library would look a name up by itself, with no limit on the time.
bool send(httplib::ClientImpl& client, const std::string& endpoint, Nanos deadline,
          httplib::Request& request, httplib::Response& response, httplib::Error& error) {
  if (endpoint.starts_with(kUnixScheme) || client.is_socket_open() != 0) {
    return client.send(request, response, error);
  }
  const std::string named = address_in(endpoint);
  for (const net::SocketAddress& address : net::shared_resolver().find_all(named, deadline)) {
    std::array<char, NI_MAXHOST> numeric{};
    getnameinfo(reinterpret_cast<const sockaddr*>(address.bytes.data()), address.bytes.size(),
                numeric.data(), numeric.size(), nullptr, 0, NI_NUMERICHOST);
    client.set_hostname_addr_map({{Address::parse(named).host, numeric.data()}});
    error = {};
    if (client.send(request, response, error)) return true;
    if (error != httplib::Error::Connection && error != httplib::Error::ConnectionTimeout) break;
  }
  return false;
}

// By itself the library sends no intermediate certificate, and trusts none.
std::unique_ptr<httplib::ClientImpl> make_tls_client(const Address& address, const EtcdTls& tls) {
  auto client =
      std::make_unique<httplib::SSLClient>(address.host, address.port, tls.certificate, tls.key);
  SSL_CTX* context = client->ssl_context();
  if (context == nullptr ||
      (!tls.certificate.empty() &&
       SSL_CTX_use_certificate_chain_file(context, tls.certificate.c_str()) != 1)) {
    fail(FF_INVALID, "can't load the certificate and key for https://{}", address.text());
  }
  if (!tls.authority.empty()) client->set_ca_cert_path(tls.authority);
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  return client;
}

std::unique_ptr<httplib::ClientImpl> make_client(const std::string& endpoint, const EtcdTls& tls) {
  std::unique_ptr<httplib::ClientImpl> client;
  if (endpoint.starts_with(kUnixScheme)) {
    client = std::make_unique<httplib::ClientImpl>(endpoint.substr(kUnixScheme.size()), 0);
    client->set_address_family(AF_UNIX);
    client->set_default_headers({{"Host", "localhost"}});
    return client;
  }
  // The library's own reading of URLs fails on IPv6 addresses with letters.
  const Address address = Address::parse(address_in(endpoint));
  client = endpoint.starts_with("https:")
               ? make_tls_client(address, tls)
               : std::make_unique<httplib::ClientImpl>(address.host, address.port);
  client->set_tcp_nodelay(true);
  return client;
}

bool is_about_compaction(const Error& error) {
  return std::string_view(error.what()).ends_with("has been compacted");
}

}  // namespace

EtcdClient::EtcdClient(const ClusterConfig& config)
    : prefix_(config.name.empty() ? kUnnamedPrefix : kNamedPrefix + config.name + "/"),
      endpoints_(config.etcd),
      timeout_ns_(std::max(config.timing.suspect_ns, Timing{}.suspect_ns)) {
  for (const std::string& endpoint : endpoints_) {
    clients_.push_back(make_client(endpoint, config.etcd_tls));
  }
}

EtcdClient::~EtcdClient() = default;

Json EtcdClient::call(const std::string& path, const Json& request) {
  httplib::ClientImpl& client = *clients_[current_];
  // A request that is sent as etcd's leader dies hangs for seconds, so the first wait is short. It
  // grows once every member has failed, in case etcd is only slow, and stays long while it is.
  const auto rounds = failures_ / static_cast<Nanos>(clients_.size());
  const bool is_write = request.contains("success");
  const Nanos expected_ns = std::max(last_read_ns_, is_write ? last_write_ns_ : 0);
  const Nanos timeout_ns =
      std::min(std::max(timeout_ns_ * (1 + rounds), 2 * expected_ns), timeout_ns_ * kMostStretch);
  configure(client, timeout_ns);
  httplib::Request post{.method = "POST",
                        .path = "/v3/" + path,
                        .headers = {{"Content-Type", "application/json"}},
                        .body = request.dump()};
  // etcd ends an error with a trailer, at which the library fails. The body has arrived by then.
  httplib::Response response;
  httplib::Error error{};
  const Nanos sent = clock_now();
  const std::string& endpoint = endpoints_[current_];
  const auto give_up = [&](std::string_view cause) {
    current_ = (current_ + 1) % clients_.size();
    ++failures_;
    return Error(FF_UNAVAILABLE, fmt::format("etcd at {} {}", endpoint, cause));
  };
  bool is_whole = false;
  try {
    is_whole = send(client, endpoint, sent + timeout_ns, post, response, error);
  } catch (const Error& unknown) {
    throw give_up(fmt::format("can't be connected to ({})", unknown.what()));
  }
  Json reply = Json::parse(response.body, nullptr, false);
  if (is_whole && response.status == 200 && reply.is_object()) {
    // Only a write shows that the disk is quick again.
    if (is_write) failures_ = 0;
    (is_write && reply.value("succeeded", false) ? last_write_ns_ : last_read_ns_) =
        clock_now() - sent;
    revision_ = number(reply.value("header", Json::object()), "revision");
    return reply;
  }
  const bool hung_up = response.status < 0 && clock_now() - sent < timeout_ns_ &&
                       (error == httplib::Error::Read || error == httplib::Error::Write);
  throw give_up(hung_up
                    ? "closes the connection: it is stopping, or wants TLS with another certificate"
                    : describe_failure(error, response.status, response.body));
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
    if (!is_about_compaction(error)) throw;
  }
}

// etcd tells that revision only together with a hash of all that it has.
std::pair<std::int64_t, std::optional<std::string>> EtcdClient::read_oldest(
    const std::string& key) {
  Json request = keys_in({key});
  Json found = call("kv/range", request);
  std::int64_t oldest = revision_;
  for (std::int64_t gone = 0; gone + 1 < oldest;) {
    const std::int64_t middle = request["revision"] = (gone + oldest) / 2;
    try {
      found = call("kv/range", request);
      oldest = middle;
    } catch (const Error& error) {
      if (!is_about_compaction(error)) throw;
      gone = middle;
    }
  }
  if (!found.contains("kvs")) return {oldest, std::nullopt};
  return {oldest, decode(found["kvs"].at(0).value("value", ""))};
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
