# Seating sites by distance
