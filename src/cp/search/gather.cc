#include "cp/search/gather.h"

#include <algorithm>

#include "cp/search/search.h"
#include "cp/search_policy.h"
#include "factors/redeal.h"

namespace tidecp::cp {
namespace {

constexpr double kMostPieces = 500'000;

// What the root takes, as measured on the standard stream and on a flood of new sources.
constexpr double kRowCopies = 9;
constexpr double kBytesPerPiece = 200;

}  // namespace

// A label that several members have counts for each, which errs towards leaving the tensor spread.
bool should_gather(Context context, double pieces, const tensor::Cells& cells) {
  if (context.team.size() == 1 ||
      pieces >= std::min(kMostPieces, context.settings.search->core.work))
    return false;
  const Settings& settings = context.settings;
  double labels = 0;
  for (const tensor::Labels& of_mode : cells.labels()) labels += of_mode.size();
  context.team.sum({&labels, 1});
  // At a low rank the scouts' rows are the wider ones, and the model's are mostly padding.
  const size_t width =
      std::max<size_t>(settings.rank, search_scouts(settings.rank, cells.values()));
  const double bytes = kRowCopies * labels * width * sizeof(float) + kBytesPerPiece * pieces;
  return context.team.agree(bytes <= settings.search_bytes);
}

factors::Rows rows_on_root(Team& team, const factors::Rows& rows) {
  return factors::redeal(team, rows, partition::Placement::even({team.members().data(), 1}, 1));
}

void on_root(Context context, const Model& model, const tensor::Cells& cells,
             absl::FunctionRef<void(Context, const Model&, const tensor::Cells&)> solve,
             bool with_shown) {
  Team& team = context.team;
  const NodeId root = team.members().front();
  const auto placement = partition::Placement::even({&root, 1}, 1);
  const auto gathered = [&](const Model& spread) {
    return Model{spread.summary, rows_on_root(team, spread.rows)};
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
