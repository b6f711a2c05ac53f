#include "base/optional_work.h"

#include "base/spill.h"

namespace tidecp {
namespace {

struct GivenUp : std::exception {};

bool any_gives_up(Team& team, bool gives_up) {
  double count = gives_up ? 1 : 0;
  team.sum({&count, 1});
  return count > 0;
}

// Asks before each call whether all members are still at work.
class WaryTeam final : public Team {
 public:
  explicit WaryTeam(Team& team) : Team(team.members(), team.seat()), team_(team) {}

  std::vector<Hop> hops() const override { return team_.hops(); }
  std::vector<Bytes> exchange(std::vector<Bytes> outgoing) override {
    return warily([&] { return team_.exchange(std::move(outgoing)); });
  }
  std::vector<Bytes> scatter(std::vector<Bytes> outgoing,
                             std::span<const size_t> senders) override {
    return warily([&] { return team_.scatter(std::move(outgoing), senders); });
  }
  std::vector<Bytes> exchange_with(std::span<const size_t> receivers, std::vector<Bytes> parts,
                                   std::span<const size_t> senders) override {
    return warily([&] { return team_.exchange_with(receivers, std::move(parts), senders); });
  }
  Bytes reduce(Bytes mine, Merge merge) override {
    return warily([&] { return team_.reduce(std::move(mine), merge); });
  }
  Bytes broadcast(Bytes value) override {
    return warily([&] { return team_.broadcast(std::move(value)); });
  }

 private:
  // No member may leave in the middle of a call.
  template <class Call>
  std::invoke_result_t<Call> warily(Call call) {
    const spill::Scope needed(spill::Scope::kNeeded);
    if (any_gives_up(team_, false)) throw GivenUp();
    return call();
  }

  Team& team_;
};

struct Cancelled : std::exception {};

class CancellableTeam final : public Team {
 public:
  CancellableTeam(Team& team, const std::atomic<bool>& cancelled)
      : Team(team.members(), team.seat()), team_(team), cancelled_(cancelled) {}

  std::vector<Hop> hops() const override { return team_.hops(); }
  std::vector<Bytes> exchange(std::vector<Bytes> outgoing) override {
    return team_.exchange(std::move(outgoing));
  }
  std::vector<Bytes> scatter(std::vector<Bytes> outgoing,
                             std::span<const size_t> senders) override {
    return team_.scatter(std::move(outgoing), senders);
  }
  std::vector<Bytes> exchange_with(std::span<const size_t> receivers, std::vector<Bytes> parts,
                                   std::span<const size_t> senders) override {
    return team_.exchange_with(receivers, std::move(parts), senders);
  }
  Bytes reduce(Bytes mine, Merge merge) override { return team_.reduce(std::move(mine), merge); }
  Bytes broadcast(Bytes value) override {
    if (is_root()) value.push_back(cancelled_ ? 1 : 0);
    value = team_.broadcast(std::move(value));
    if (value.empty()) throw Error(Code::kCorrupt, "a broadcast lacks its last byte");
    if (value.back() != 0) throw Cancelled();
    value.pop_back();
    return value;
  }

 private:
  Team& team_;
  const std::atomic<bool>& cancelled_;
};

}  // namespace

bool run_if_room(Team& team, absl::FunctionRef<void(Team&)> work) {
  bool lacks_room = false;
  try {
    const spill::Scope optional(spill::Scope::kOptional);
    WaryTeam wary(team);
    work(wary);
  } catch (const GivenUp&) {
    return false;
  } catch (const spill::NoRoom&) {
    lacks_room = true;
  }
  return !any_gives_up(team, lacks_room);
}

bool run_unless(const std::atomic<bool>& cancelled, Team& team,
                absl::FunctionRef<void(Team&)> work) {
  try {
    CancellableTeam cancellable(team, cancelled);
    work(cancellable);
  } catch (const Cancelled&) {
    return false;
  }
  return true;
}

}  // namespace tidecp
