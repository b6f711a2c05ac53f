// A parcel from a team's member, in the midst of a round or a refresh.
//
// Three members compute once, and what each receives is kept. An input then replays one member
// alone, with one parcel replaced. That needs no network or disk, so it is fast.

#include <set>

#include "cp/search/check.h"
#include "cp/search/refresh.h"
#include "cp/update/round.h"
#include "net/teams.h"
#include "tensor/store/cell_store.h"
#include "testing/fuzz/scene.h"
#include "testing/fuzz/target.h"

namespace tidecp::fuzz {
namespace {

constexpr size_t kStepsAfterDamage = 4;

using Parcels = std::vector<Bytes>;  // By sender.

// Every call is one exchange, which `carry` makes.
class Wire final : public Team {
 public:
  Wire(size_t seat, std::function<Parcels(Parcels)> carry)
      : Team({0, 1, 2}, seat), carry_(std::move(carry)) {}

  Parcels exchange(Parcels outgoing) override { return carry_(std::move(outgoing)); }

  Bytes reduce(Bytes mine, Merge merge) override {
    Parcels all = exchange({std::move(mine), {}, {}});
    return is_root() ? merge(merge(all[0], all[1]), all[2]) : Bytes();
  }

  Bytes broadcast(Bytes value) override {
    return exchange(Parcels(size(), is_root() ? value : Bytes()))[0];
  }

 private:
  std::function<Parcels(Parcels)> carry_;
};

// What one member starts from, and what it then receives.
struct Tape {
  cp::Model model;
  std::optional<tensor::Cells> changes;
  std::optional<tensor::Cells> cells;
  std::vector<Parcels> steps;
};

cp::Context context_of(Team& team) {
  static const auto kPlacement = partition::Placement::even(team.members(), 2);
  return {team, kPlacement, {.rank = 2, .effort = 0.0001}};
}

void prepare(Team& team, Tape& tape) {
  const cp::Context context = context_of(team);
  tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
  store.recut(std::vector<Range>{{0, ~Position{0}}});
  const tensor::Cells first = store.apply(std::vector{sample_flows(12, team.seat())});
  const cp::Model model = cp::round(context, cp::empty_model(context.settings), first);
  tape.model = cp::full_refresh(context, model, store.cells(), 1).model;
  tape.changes = store.apply(std::vector{sample_flows(8, 10 + team.seat())});
  tape.cells = store.cells();
}

void compute(Team& team, const Tape& tape) {
  const cp::Model model = cp::round(context_of(team), tape.model, *tape.changes);
  cp::check_model(context_of(team), model, *tape.cells, *tape.changes, 2);
  cp::full_refresh(context_of(team), model, *tape.cells, 2);
}

std::array<Tape, kSceneNodes> record() {
  std::array<Tape, kSceneNodes> tapes;
  size_t done = 0;
  sim::World world(1);
  for (NodeId id = 0; id < kSceneNodes; ++id) {
    world.machine(id).start([&, id](Env& env) {
      net::Rpc rpc(env, id);
      net::Teams teams(rpc);
      env.sleep(1s);  // Until all listen.
      const auto team = teams.join(1, 0, {0, 1, 2}, Lane::kRound);
      prepare(*team, tapes[id]);
      Wire wire(id, [&](Parcels outgoing) {
        return tapes[id].steps.emplace_back(team->exchange(std::move(outgoing)));
      });
      compute(wire, tapes[id]);
      ++done;
      env.sleep(1h);
      return nullptr;
    });
  }
  check(world.run_until([&] { return done == kSceneNodes; }, 1min), "the team comes to its end");
  return tapes;
}

const std::array<Tape, kSceneNodes>& tapes() {
  static const auto kTapes = record();
  return kTapes;
}

// The root and one other member each hear from the other. An input is which, a step, and a parcel.
void replay(BytesView input) {
  wire::Reader reader(input);
  const size_t seat = reader.varint() % 2;
  const Tape& tape = tapes()[seat];
  const size_t damaged = reader.varint() % tape.steps.size();
  struct Over {};
  size_t step = 0;
  Wire wire(seat, [&](Parcels outgoing) {
    if (step == tape.steps.size() || step > damaged + kStepsAfterDamage) throw Over();
    Parcels incoming = tape.steps[step];
    incoming[seat] = std::move(outgoing[seat]);
    if (step++ == damaged) incoming[1 - seat] = reader.rest();
    return incoming;
  });
  try {
    compute(wire, tape);
  } catch (const Over&) {
    return;
  }
}

// The first parcel of each size.
std::vector<Bytes> sample_parcels() {
  std::vector<Bytes> samples;
  for (size_t seat = 0; seat < 2; ++seat) {
    std::set<size_t> sizes;
    for (size_t step = 0; step < tapes()[seat].steps.size(); ++step) {
      const Bytes& parcel = tapes()[seat].steps[step][1 - seat];
      if (!sizes.insert(parcel.size()).second) continue;
      wire::Writer writer;
      writer.varint(seat);
      writer.varint(step);
      samples.push_back(writer.take() + parcel);
    }
  }
  return samples;
}

}  // namespace

Targets parcel_targets() { return {{"parcel", replay, sample_parcels}}; }

}  // namespace tidecp::fuzz
