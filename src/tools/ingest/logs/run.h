#pragma once

#include "tools/ingest/send/atlas.h"
#include "tools/ingest/send/outbox.h"
#include "tools/ingest/send/report.h"
#include "tools/ingest/series/followers.h"
#include "tools/ingest/series/old_shelf.h"
#include "tools/ingest/series/series.h"
#include "tools/ingest/series/turns.h"

namespace tidecp::ingest {

// What all the files and pipes of one run share. Borrows what it is given.
struct Run {
  Run(const Plan& plan, Destination& destination, Report& report)
      : plan(plan),
        report(report),
        catalog(destination, plan.sensor, plan.other_sensors),
        atlas(catalog),
        neighbours(plan.options),
        roster(destination, plan),
        turns(destination, plan, report),
        followers(destination, plan, report),
        old_shelf(destination, plan),
        forerunners(catalog, neighbours, roster, plan),
        series(plan, neighbours, forerunners),
        traffic(destination, plan.options.schema, plan.jobs) {}

  const Plan& plan;
  Report& report;
  Catalog catalog;
  Atlas atlas;
  Neighbours neighbours;
  Roster roster;
  Turns turns;
  Followers followers;
  OldShelf old_shelf;
  Forerunners forerunners;
  Series series;
  Traffic traffic;
  std::mutex turn_of_pieces;
};

}  // namespace tidecp::ingest
