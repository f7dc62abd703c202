// A real server stops, and its hang-up is all that reaches the controller.
#include "control/deployment_fixture.h"
#include "controller/controller.h"
#include "net/host.h"

namespace ff {
namespace {

// Takes controller 0's place, and founds a cluster of its own.
class DeafenedController : Machine, MapStore {
 public:
  explicit DeafenedController(const ClusterConfig& config)
      : host_(make_host({.listen = config.controllers[0].listen,
                         .address = config.controllers[0].address,
                         .secret = config.secret,
                         .cpu = {.bulk_threads = 0, .spin = false},
                         .lease_ns = config.timing.lease_ns})),
        controller_(
            make_controller({.timing = config.timing, .founding_servers = 1}, *host_, *this)) {
    host_->start(*this);
  }
  ~DeafenedController() override { host_->stop(); }
  DeafenedController(const DeafenedController&) = delete;
  DeafenedController& operator=(const DeafenedController&) = delete;

  // Drops every later message, if server 0 has been admitted and says that it goes on.
  bool try_to_deafen() {
    const Host::Guard guard(*host_);
    controller_->on_stored(stored_, guard.now());
    const ServerReport report = controller_->report(0);
    is_deaf_ = link_ != kNoLink && report.map_epoch != 0 && report.goes_on;
    return is_deaf_;
  }
  bool has_seen_hang_up() {
    const Host::Guard guard(*host_);
    return link_ == kNoLink;
  }
  ServerReport report() {
    const Host::Guard guard(*host_);
    return controller_->report(0);
  }

 private:
  void on_message(LinkId link, Lane lane, const Message& message, Nanos now) override {
    if (is_deaf_) return;
    if (std::holds_alternative<Heartbeat>(message)) link_ = link;
    controller_->on_message(link, lane, message, now);
  }
  void on_closed(LinkId link, Nanos now) override {
    if (link == link_) link_ = kNoLink;
    controller_->on_closed(link, now);
  }
  void advance(Lane lane, Nanos now) override { controller_->advance(lane, now); }
  [[nodiscard]] Nanos next_due(Lane lane) const override { return controller_->next_due(lane); }
  void propose(MapPtr next) override {
    if (next->epoch == (stored_ ? stored_->epoch : 0) + 1) stored_ = std::move(next);
  }

  const std::unique_ptr<Host> host_;
  const std::unique_ptr<Controller> controller_;
  MapPtr stored_;
  LinkId link_ = kNoLink;
  bool is_deaf_ = false;
};

using LostLastWord = DeploymentTest;

// `status` would hide a wrong verdict on one host, where it finds the saved file.
TIMED_TEST_F(LostLastWord, AStopIsNotTakenForACrash) {
  up();
  kill_daemons(*cluster);
  change_config([](ClusterConfig& config) { config.timing.suspect_ns = 60 * kSecond; });
  DeafenedController controller(load_config(directory / "cluster.toml"));
  cluster->start(Role::kServer, 0);
  ASSERT_TRUE(wait_until(kPatience, [&] { return controller.try_to_deafen(); }));
  cluster->stop(Role::kServer, 0);
  ASSERT_TRUE(wait_until(kPatience, [&] { return controller.has_seen_hang_up(); }));
  EXPECT_FALSE(controller.report().has_crashed);
}

}  // namespace
}  // namespace ff
