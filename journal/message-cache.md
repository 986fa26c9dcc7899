# Balancing
