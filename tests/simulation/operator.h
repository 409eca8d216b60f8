#pragma once

#include "simulation/scenario.h"

namespace bootcache {

// Publishes the first version of a new sparse image.
void create_image(Scenario& scenario);

// Moves a registered host to the main site or to one of two remote sites.
void assign_random_site(Scenario& scenario, const std::string& host_name);

// Changes versions and hosts at random until scenario.end_time.
Task<> run_operator(Scenario& scenario);

Task<> warm_current_version(Scenario& scenario, ImageModel& image);

}  // namespace bootcache
