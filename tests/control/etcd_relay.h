#pragma once

#include <absl/strings/escaping.h>

#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/http.h"
#include "admin/wait_until.h"
#include "base/files.h"
#include "cluster/local_cluster.h"
#include "control/patience.h"
#include "controller_daemon/etcd_client.h"

namespace ff {

// Stands between etcd and controller 0, which it restarts for that.
class EtcdRelay {
 public:
  // Is given one request at a time, and a way to pass it on. If it doesn't, the request is refused.
  using Rule = std::function<void(const Json& request, const std::function<void()>& pass_on)>;

  explicit EtcdRelay(LocalCluster& cluster) : etcd_(patient(cluster.config())) {
    server_.set_tcp_nodelay(true);
    server_.Post("/v3/(.*)", std::bind_front(&EtcdRelay::relay, this));
    endpoint_ = fmt::format("http://127.0.0.1:{}", server_.bind_to_any_port("127.0.0.1"));
    listener_ = std::jthread([this](const std::stop_token& stop) {
      const std::stop_callback on_stop(stop, [&] { server_.stop(); });
      server_.listen_after_bind();
    });
    std::ignore = wait_until(60 * kSecond, [&] { return server_.is_running(); });
    cluster.stop(Role::kController, 0);
    const std::filesystem::path file = cluster.directory() / "cluster.toml";
    const ClusterConfig direct = load_config(file);
    ClusterConfig relayed = direct;
    relayed.etcd = {endpoint_};
    write_private_file(file, config_text(relayed));
    cluster.start(Role::kController, 0);
    cluster.wait_ready(Role::kController, 0);
    write_private_file(file, config_text(direct));
  }

  [[nodiscard]] const std::string& endpoint() const { return endpoint_; }
  // With none, all is passed on.
  void follow(Rule rule) {
    const std::lock_guard lock(mutex_);
    rule_ = std::move(rule);
  }

  // Whether the request would set or erase this key of the cluster's.
  static bool writes(const Json& request, const std::string& key) {
    const std::string quoted = '"' + absl::Base64Escape("/fairfetch/" + key) + '"';
    return request.value("success", Json()).dump().find(quoted) != std::string::npos;
  }

 private:
  void relay(const httplib::Request& request, httplib::Response& reply) {
    const std::lock_guard lock(mutex_);
    const Json body = Json::parse(request.body);
    const auto pass_on = [&] {
      reply.set_content(etcd_.call(request.matches[1], body).dump(), "application/json");
      reply.status = 200;
    };
    reply.status = 503;
    rule_ ? rule_(body, pass_on) : pass_on();
  }

  std::mutex mutex_;
  EtcdClient etcd_;
  Rule rule_;
  httplib::Server server_;
  std::string endpoint_;
  std::jthread listener_;
};

}  // namespace ff
