#include "cp/gather.h"

#include "factors/redeal.h"

namespace tidecp::cp {

bool worth_gathering(const Team& team, double pieces) {
  return team.size() > 1 && pieces < 500'000;
}

void on_root(Context context, const Model& model, const tensor::Cells& cells,
             absl::FunctionRef<void(Context, const Model&, const tensor::Cells&)> solve,
             bool with_shown) {
  Team& team = context.team;
  const NodeId root = team.members().front();
  const auto placement = partition::Placement::even({&root, 1}, 1);
  const auto gathered = [&](const Model& spread) {
    return Model{spread.summary, factors::redeal(team, spread.rows, placement)};
  };
  Model whole = gathered(model);
  if (with_shown) whole.shown = std::make_shared<const Model>(gathered(*model.shown));

  std::vector<Bytes> outgoing(team.size());
  if (!cells.empty()) outgoing[0] = wire::encode(cells);
  std::vector<tensor::Cells> parts;
  for (const Bytes& part : team.exchange(std::move(outgoing))) {
    if (!part.empty()) parts.push_back(wire::decode<tensor::Cells>(part));
  }
  if (!team.is_root()) return;
  SoloTeam solo(root);
  solve({solo, placement, context.settings}, whole,
        parts.empty() ? cells : tensor::Cells::concat(parts));
}

}  // namespace tidecp::cp
