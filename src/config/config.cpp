// Reads and writes the cluster file: its daemons, their addresses, its etcd and its secret.
#include "config/config.h"

#include <set>
#include <sstream>

#include "base/files.h"
#include "base/size.h"
#include "base/toml_table.h"
#include "config/address.h"
#include "config/config_tuning.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMinSecretBytes = 32;
constexpr std::size_t kMaxClusterNameBytes = 64;
constexpr std::size_t kMaxControllers = 7;
constexpr std::uint64_t kMinMemoryBytes = 1 << 20;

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
    read_tuning(root_, config_);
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
         daemons("server", {"address", "admin", "host", "rack", "capacity", "listen"}, 1,
                 kMaxServers)) {
      const std::string link = address(table, "address");
      config_.servers.push_back({link, address(table, "admin"),
                                 table.text("host", Address::parse(link).host),
                                 blocks(table, "capacity"), listen(table), table.text("rack", "")});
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

  fs::path folder_;
  toml::table document_;
  TomlTable root_;
  ClusterConfig config_;
  std::set<std::string> taken_;
};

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
  toml::table root = tuning_tables(config);
  root.insert("secret_file", config.secret_file);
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
    if (!server.rack.empty()) table.insert("rack", server.rack);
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
