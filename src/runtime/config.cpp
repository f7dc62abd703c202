#include "runtime/config.h"

#include <cmath>
#include <set>
#include <sstream>

#include "base/files.h"
#include "base/parallel.h"
#include "base/size.h"
#include "base/toml_table.h"
#include "runtime/address.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMinSecretBytes = 32;
constexpr std::size_t kMaxClusterNameBytes = 64;
constexpr std::size_t kMaxControllers = 7;
constexpr std::uint64_t kMinMemoryBytes = 1 << 20;
constexpr Nanos kMaxTimeoutMs = 3'600'000;
constexpr int kMaxThreads = 16;

// Gives a parser's complaint the key's file and line.
template <typename Parser>
auto parse_key(const TomlTable& table, std::string_view key, const Parser& parse) {
  const std::string text = table.text(key);
  try {
    return parse(text);
  } catch (const std::exception& error) {
    table.reject(key, "{}", error.what());
  }
}

std::string check_name(const std::string& name) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  };
  if (name.empty() || name.size() > kMaxClusterNameBytes || !std::ranges::all_of(name, is_plain)) {
    fail(FF_INVALID, "a name is 1 to {} letters, digits, '-', '_' or '.'", kMaxClusterNameBytes);
  }
  return name;
}

class Loader {
 public:
  explicit Loader(const fs::path& file)
      : folder_(fs::absolute(file).parent_path()),
        document_(TomlTable::parse(file)),
        root_(document_, "the file",
              {"name", "secret_file", "directory", "shards", "etcd", "etcd_tls", "timing", "link",
               "server_cpu", "agent_cpu", "controller", "server", "node"}) {}

  ClusterConfig load() {
    config_.directory = root_.has("directory") ? folder_ / root_.text("directory") : folder_;
    config_.shards = root_.number<std::size_t>("shards", 1, 16384, 0);
    if (root_.has("name")) config_.name = parse_key(root_, "name", check_name);
    read_daemons();
    read_etcd();
    read_timing();
    read_link();
    if (!root_.has("server_cpu") && servers_have_cores_to_spare()) {
      config_.server_cpu = kFullRateServer;
    }
    read_cpu("server_cpu", kMaxThreads, config_.server_cpu);
    read_cpu("agent_cpu", 1, config_.agent_cpu);
    config_.secret = parse_key(
        root_, "secret_file", [&](const std::string& name) { return read_secret(folder_ / name); });
    config_.secret_file = root_.text("secret_file");
    return config_;
  }

 private:
  static std::string read_secret(const fs::path& file) {
    std::string secret = read_lines(file);
    if ((fs::status(file).permissions() & fs::perms::others_all) != fs::perms::none) {
      fail(FF_INVALID, "every user can get at {}: chmod o= it", file.string());
    }
    if (secret.size() < kMinSecretBytes) {
      fail(FF_INVALID, "{} is too short: make one with `fairfetch secret`", file.string());
    }
    return secret;
  }

  std::string address(const TomlTable& table, std::string_view key) {
    const Address parsed = parse_key(table, key, Address::parse);
    if (parsed.host == "0.0.0.0" || parsed.host == "::") {
      table.reject(key, "{} must be an address that the other daemons can call", key);
    }
    if (!taken_.insert(parsed.text()).second) table.reject(key, "{} is used twice", parsed.text());
    return parsed.text();
  }

  static std::string listen(const TomlTable& table) {
    return parse_key(table, table.has("listen") ? "listen" : "address", Address::parse).text();
  }

  static std::uint64_t blocks(const TomlTable& table, std::string_view key) {
    const std::uint64_t bytes = parse_key(table, key, parse_size);
    if (bytes < kMinMemoryBytes) table.reject(key, "{} must be 1 MiB or more", key);
    return bytes / kBlockBytes;
  }

  std::vector<TomlTable> daemons(std::string_view key, TomlTable::Keys keys, std::size_t least,
                                 std::size_t most) const {
    std::vector<TomlTable> tables = root_.tables(key, keys);
    if (tables.size() < least || tables.size() > most) {
      root_.reject(key, "there must be {} to {} [[{}]] tables", least, most, key);
    }
    return tables;
  }

  void read_daemons() {
    for (const TomlTable& table :
         daemons("controller", {"address", "admin", "listen"}, 1, kMaxControllers)) {
      config_.controllers.push_back(
          {address(table, "address"), address(table, "admin"), listen(table)});
    }
    for (const TomlTable& table :
         daemons("server", {"address", "admin", "host", "capacity", "listen"}, 1, kMaxServers)) {
      const std::string link = address(table, "address");
      config_.servers.push_back({link, address(table, "admin"),
                                 table.text("host", Address::parse(link).host),
                                 blocks(table, "capacity"), listen(table)});
    }
    for (const TomlTable& table :
         daemons("node", {"admin", "cache_limit", "tenant_share"}, 0, kMaxNodes)) {
      config_.nodes.push_back(
          {address(table, "admin"), blocks(table, "cache_limit"),
           table.number<double>("tenant_share", 0.01, 1, NodeConfig().tenant_share)});
    }
  }

  std::string endpoint(const std::string& text) const {
    if (text.starts_with(kUnixScheme)) {
      return std::string(kUnixScheme) + (folder_ / text.substr(kUnixScheme.size())).string();
    }
    for (const std::string scheme : {"http://", "https://"}) {
      if (text.starts_with(scheme))
        return scheme + Address::parse(text.substr(scheme.size())).text();
    }
    fail(FF_INVALID, "an endpoint starts with https://, http:// or unix:");
  }

  void read_etcd() {
    for (const TomlTable& table : daemons("etcd", {"endpoint"}, 1, kMaxControllers)) {
      config_.etcd.push_back(
          parse_key(table, "endpoint", [&](const std::string& text) { return endpoint(text); }));
    }
    if (!root_.has("etcd_tls")) return;
    const TomlTable tls = root_.table("etcd_tls", {"authority", "certificate", "key"});
    config_.etcd_tls = {folder_ / tls.text("authority"), folder_ / tls.text("certificate"),
                        folder_ / tls.text("key")};
  }

  void read_timing() {
    if (!root_.has("timing")) return;
    const TomlTable table = root_.table(
        "timing", {"lease_ms", "heartbeat_ms", "suspect_ms", "retry_ms", "reap_after_ms"});
    const auto read = [&](std::string_view key, Nanos& value_ns) {
      value_ns = table.number<Nanos>(key, 1, kMaxTimeoutMs, value_ns / kMillisecond) * kMillisecond;
    };
    Timing& timing = config_.timing;
    read("lease_ms", timing.lease_ns);
    read("heartbeat_ms", timing.heartbeat_ns);
    read("suspect_ms", timing.suspect_ns);
    read("retry_ms", timing.retry_ns);
    read("reap_after_ms", config_.reap_after_ns);
    if (timing.suspect_ns < 4 * timing.heartbeat_ns) {
      table.reject("suspect_ms", "suspect_ms must be four heartbeats or more");
    }
  }

  void read_link() {
    if (!root_.has("link")) return;
    const TomlTable table =
        root_.table("link", {"gbps", "emulate", "delay_us", "jitter_us", "unprotected"});
    config_.link.gbps = table.number<double>("gbps", kMinGbps, kMaxGbps, config_.link.gbps);
    config_.link.protect = !table.flag("unprotected");
    config_.emulate = table.flag("emulate");
    const auto emulated_ns = [&](const char* key) {
      const Nanos ns = std::llround(table.number<double>(key, 0, kMaxDelayUs, 0) * kMicrosecond);
      if (ns != 0 && !config_.emulate) table.reject(key, "{} needs emulate = true", key);
      return ns;
    };
    config_.delay_ns = emulated_ns("delay_us");
    config_.jitter_ns = emulated_ns("jitter_us");
  }

  // Each daemon loads the file on its own host, so these are that host's cores.
  [[nodiscard]] bool servers_have_cores_to_spare() const {
    constexpr std::size_t kCoresForEach = 8;
    return std::ranges::all_of(config_.servers, [&](const ServerConfig& server) {
      const auto beside = std::ranges::count(config_.servers, server.host, &ServerConfig::host);
      return usable_cores() >= kCoresForEach * static_cast<std::size_t>(beside);
    });
  }

  void read_cpu(std::string_view key, int most_demand_threads, CpuOptions& cpu) const {
    if (!root_.has(key)) return;
    const TomlTable table = root_.table(
        key, {"demand_threads", "bulk_threads", "planner_threads", "partitions", "spin"});
    cpu.demand_threads = table.number("demand_threads", 1, most_demand_threads, cpu.demand_threads);
    cpu.bulk_threads = table.number("bulk_threads", 0, kMaxThreads, cpu.bulk_threads);
    cpu.planner_threads = table.number("planner_threads", 0, kMaxThreads, cpu.planner_threads);
    cpu.partitions = table.number("partitions", 0, kMaxPartitions, cpu.partitions);
    if (table.has("spin")) cpu.spin = table.flag("spin");
  }

  fs::path folder_;
  toml::table document_;
  TomlTable root_;
  ClusterConfig config_;
  std::set<std::string> taken_;
};

toml::table cpu_table(const CpuOptions& cpu) {
  return toml::table{{"partitions", cpu.partitions},
                     {"demand_threads", cpu.demand_threads},
                     {"bulk_threads", cpu.bulk_threads},
                     {"planner_threads", cpu.planner_threads},
                     {"spin", cpu.spin}};
}

template <typename Daemon>
toml::table listener_table(const Daemon& daemon) {
  toml::table table{{"address", daemon.address}, {"admin", daemon.admin}};
  if (daemon.listen != daemon.address) table.insert("listen", daemon.listen);
  return table;
}

std::string size_text(std::uint64_t blocks) {
  return fmt::format("{}KiB", blocks * (kBlockBytes / 1024));
}

}  // namespace

ClusterConfig load_config(const fs::path& file) { return Loader(file).load(); }

std::string config_text(const ClusterConfig& config) {
  toml::table root{
      {"secret_file", config.secret_file},
      {"timing", toml::table{{"lease_ms", config.timing.lease_ns / kMillisecond},
                             {"heartbeat_ms", config.timing.heartbeat_ns / kMillisecond},
                             {"suspect_ms", config.timing.suspect_ns / kMillisecond},
                             {"retry_ms", config.timing.retry_ns / kMillisecond},
                             {"reap_after_ms", config.reap_after_ns / kMillisecond}}},
      {"link", toml::table{{"gbps", config.link.gbps},
                           {"emulate", config.emulate},
                           {"delay_us", static_cast<double>(config.delay_ns) / kMicrosecond},
                           {"jitter_us", static_cast<double>(config.jitter_ns) / kMicrosecond},
                           {"unprotected", !config.link.protect}}},
      {"server_cpu", cpu_table(config.server_cpu)},
      {"agent_cpu", cpu_table(config.agent_cpu)}};
  if (!config.name.empty()) root.insert("name", config.name);
  if (config.shards != 0) root.insert("shards", static_cast<std::int64_t>(config.shards));
  const auto add = [&](std::string_view key, toml::table table) {
    root.insert(key, toml::array{}).first->second.as_array()->push_back(std::move(table));
  };
  for (const std::string& endpoint : config.etcd) add("etcd", toml::table{{"endpoint", endpoint}});
  for (const ControllerConfig& controller : config.controllers) {
    add("controller", listener_table(controller));
  }
  for (const ServerConfig& server : config.servers) {
    toml::table table = listener_table(server);
    table.insert("capacity", size_text(server.capacity_blocks));
    if (!server.host.empty()) table.insert("host", server.host);
    add("server", std::move(table));
  }
  for (const NodeConfig& node : config.nodes) {
    add("node", toml::table{{"admin", node.admin},
                            {"cache_limit", size_text(node.cache_limit_blocks)},
                            {"tenant_share", node.tenant_share}});
  }
  std::ostringstream text;
  text << toml::toml_formatter(root, toml::format_flags::none) << '\n';
  return text.str();
}

}  // namespace ff
