#include "sim/control_plane.h"

#include <map>

#include "base/error.h"
#include "controller/roll_call.h"

namespace ff::sim {

// One controller, and its requests to the store.
class ControlPlane::Daemon final : public MapStore, public Occupant {
 public:
  Daemon(ControlPlane& plane, Host& host, ControllerOptions options, Nanos store_delay_ns)
      : plane_(plane), host_(host), options_(std::move(options)), store_delay_ns_(store_delay_ns) {
    host.occupy(*this);
  }

  Host& host() { return host_; }
  [[nodiscard]] Controller& controller() const { return *controller_; }

  void start() {
    roll_call_.emplace();
    options_.feed = std::make_shared<CatalogFeed>();
    plane_.catalog.restart(*options_.feed, host_.clock());
    controller_ = make_controller(options_, host_, *this);
    host_.start(*controller_);
    poll_now();
  }

  LeaseBook& take_call() {
    plane_.catalog.pass_on(plane_.catalog.sequence(), *options_.feed, host_.clock());
    controller_->on_stored(plane_.map_, host_.clock());
    return options_.feed->leases;
  }

  [[nodiscard]] const CatalogFeed& feed() const { return *options_.feed; }
  void set_cut(bool is_cut) { is_cut_ = is_cut; }
  void poll_now() { next_poll_ = host_.now(); }

  void drop_requests() { steps_.clear(); }

  void heard(const Heartbeat& heartbeat) override {
    if (roll_call_) roll_call_->heard(heartbeat);
  }

  void propose(MapPtr next) override {
    if (roll_call_ && plane_.map_ && !roll_call_->absent(*plane_.map_).empty()) return;
    roll_call_.reset();
    later([this, next = std::move(next)] {
      const Epoch stored = plane_.map_ ? plane_.map_->epoch : 0;
      if (reaches_store() && next->epoch == stored + 1) plane_.commit(*next, host_.now());
      read();
    });
  }

  [[nodiscard]] std::shared_ptr<const StoreReading> reading() const override { return reading_; }

  [[nodiscard]] Nanos next_due() const override {
    return std::min(next_poll_, steps_.empty() ? kNever : steps_.begin()->first);
  }

  void advance(Nanos now) override {
    if (now >= next_poll_) {
      next_poll_ = now + options_.timing.heartbeat_ns;
      read();
      if (plane_.catalog.sequence() != 0 && reaches_store()) plane_.on_poll();
    }
    while (!steps_.empty() && steps_.begin()->first <= now)
      steps_.extract(steps_.begin()).mapped()();
  }

 private:
  [[nodiscard]] bool reaches_store() const { return !plane_.store_down_ && !is_cut_; }

  void later(std::function<void()> step) {
    steps_.emplace(host_.now() + random_.between(store_delay_ns_ / 2, store_delay_ns_),
                   std::move(step));
  }

  void read() {
    if (!reaches_store()) return;
    const auto reading = std::make_shared<StoreReading>(
        StoreReading{host_.clock(), plane_.map_ ? plane_.map_->epoch : 0, plane_.nodes_});
    later([this, map = plane_.map_, sequence = plane_.catalog.sequence(), reading,
           life = host_.life()] {
      if (!host_.is_running() || host_.life() != life) return;
      plane_.catalog.pass_on(sequence, *options_.feed, host_.clock());
      controller_->on_stored(map, host_.clock());
      reading_ = reading;
    });
  }

  ControlPlane& plane_;
  Host& host_;
  ControllerOptions options_;
  Nanos store_delay_ns_;
  Random random_{host_.id()};
  std::unique_ptr<Controller> controller_;
  std::optional<RollCall> roll_call_;  // Until its first proposal.
  std::multimap<Nanos, std::function<void()>> steps_;
  Nanos next_poll_ = kNever;
  std::shared_ptr<const StoreReading> reading_ = MapStore::reading();
  bool is_cut_ = false;
};

ControlPlane::ControlPlane(World& world, std::size_t controllers, const ControllerOptions& options,
                           Nanos store_delay_ns, double gbps)
    : world_(world) {
  for (ControllerOptions own = options; own.rank < controllers; ++own.rank) {
    Host& host =
        world.add_host({.address = fmt::format("controller-{}", own.rank), .sending_gbps = gbps});
    daemons_.push_back(std::make_unique<Daemon>(*this, host, own, store_delay_ns));
    start(own.rank);
  }
}

ControlPlane::~ControlPlane() = default;

std::vector<std::string> ControlPlane::addresses() const {
  std::vector<std::string> result;
  result.reserve(daemons_.size());
  for (const auto& daemon : daemons_) result.push_back(daemon->host().options().address);
  return result;
}

Host& ControlPlane::host(std::size_t controller) { return daemons_[controller]->host(); }

void ControlPlane::start(std::size_t controller) { daemons_[controller]->start(); }

ServerReport ControlPlane::report(ServerId server) const {
  return daemons_.front()->controller().report(server);
}

void ControlPlane::tell(std::size_t controller, const RestartNote& note) {
  Daemon& daemon = *daemons_[controller];
  if (daemon.host().is_running()) daemon.controller().on_restart_note(note, daemon.host().clock());
}

Reach ControlPlane::reach(Epoch epoch) const {
  Daemon& first = *daemons_.front();
  return first.controller().reach(epoch, nodes_, first.host().clock());
}

std::set<ServerId> ControlPlane::lagging_voters(Epoch epoch) const {
  return daemons_.front()->controller().lagging_voters(epoch);
}

const CatalogFeed& ControlPlane::feed() {
  take_call(0);
  return daemons_.front()->feed();
}

SyncState ControlPlane::sync_state() {
  const CatalogFeed& known = feed();
  return known.disks.judge({known.seals.latest(~SealNumber{0})}, *map_, host(0).clock());
}

void ControlPlane::cut_from_store(std::size_t controller, bool is_cut) {
  daemons_[controller]->set_cut(is_cut);
}

void ControlPlane::edit(const std::function<void(ClusterMap&)>& change) {
  ClusterMap next = *map_;
  ++next.epoch;
  change(next);
  commit(std::move(next), world_.now());
  for (const auto& daemon : daemons_) daemon->poll_now();
}

LeaseBook& ControlPlane::take_call(std::size_t controller) {
  return daemons_[controller]->take_call();
}

void ControlPlane::lease(NodeId node, RegionId region, std::optional<std::size_t> controller) {
  const std::uint64_t token = catalog.lease_token(node);
  if (token != 0 && (!controller || !take_call(*controller).lease(node, token, region)))
    catalog.set_lease_token(node, 0);
}

ControlPlane::Command::Command(ControlPlane& plane, std::size_t controller, Concerns concerns)
    : plane_(plane), controller_(controller), concerns_(std::move(concerns)) {}

bool ControlPlane::Command::has_returned() {
  const Host& host = plane_.host(controller_);
  if (!host.is_running()) return false;
  if (std::exchange(life_, host.life()) != host.life() || !confirmation_) {
    concerns_.up_to = plane_.take_call(controller_).sequence();
    confirmation_.emplace(concerns_, 0, std::vector<NodeId>());
    began_at_ = host.clock();
  }
  const Nanos now = host.clock();
  const Reach reach = confirmation_->look(plane_.daemons_[controller_]->controller(), now);
  if (!confirmation_->unreached().empty() && now - began_at_ > Confirmation::patience_ns({})) {
    ClusterMap map = *plane_.map_;
    if (plane_.take_call(controller_).recall(concerns_, confirmation_->unreached(), map)) {
      ++map.epoch;
      plane_.edit([&](ClusterMap& next) { next = map; });
    }
    confirmation_->note_recall(map.epoch);
  }
  return reach.in_force_at <= now;
}

void ControlPlane::restore(MapPtr map) {
  for (const auto& daemon : daemons_) daemon->drop_requests();
  map_ = std::move(map);
}

void ControlPlane::commit(ClusterMap next, Nanos now) {
  if (!next.is_well_formed()) fail(FF_INTERNAL, "map {} is not well formed", next.epoch);
  if (map_) catalog.reflect_in(*map_, next);
  if (before_commit) before_commit(next, now);
  map_ = std::make_shared<const ClusterMap>(std::move(next));
}

}  // namespace ff::sim
